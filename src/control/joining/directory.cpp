#include "control/joining/directory.h"

#include <fmt/format.h>

namespace tw::control {
namespace {

using joining::Envelope;
using joining::Page;
using joining::Terms;

/// Also how often the mesh may change for joins, each of which has its cells planned again.
constexpr Duration kDirectoryPeriod = 250ms;
/// Nobody answers a poll while there are no joined relays. Any that there are have introduced themselves by
/// then.
constexpr Duration kWaitForPages = 8 * kDirectoryPeriod;
/// Outlasts the longest match.
constexpr Duration kJoinedRemembered = 25h;
/// Questions can be replayed, and anybody can send what is bounced.
constexpr Rate kDirectoryAnswerRate{10'000, 10'000};
/// In answers.
constexpr std::int64_t kSigningCost = 3;
/// Those at our own site most likely miss the same relays.
constexpr int kAskedAfterFellows = 3;
/// A source that objects to us, or was removed, is tried again after this long.
constexpr Duration kSourceAvoidedFor = 30s;
/// Until then, a listed relay with the signing key that we had before has only yet to reload.
constexpr Duration kReloadsTakeAtMost = 10min;
/// So many speak for a large mesh, where to poll all would take minutes.
constexpr std::size_t kObjectorsEnough = 16;

}  // namespace

Directory::Directory(Context& context, Watch& watch)
    : context_(context),
      watch_(watch),
      had_members_at_(context.custody.has_had_joined() ? context.now : kLongAgo),
      asked_(context.run >> 1) {
  if (!is_joined(context.self)) return;
  members_.hear_of(context.as_member(), context.now);
  context.random.fill(challenge_seed_);
}

void Directory::receive(ByteView datagram, const Address& from) {
  auto outcome = reader_.read(datagram, context_.mesh->secret, context_.mesh->other_secret);
  if (std::holds_alternative<joining::Unopened>(outcome) && !context_.mesh->accepts(secrets_.to_try()))
    outcome = reader_.read(datagram, secrets_.to_try());
  auto* const envelope = std::get_if<Envelope>(&outcome);
  if (const auto* const unopened = std::get_if<joining::Unopened>(&outcome)) {
    ++context_.counters.bad_datagrams;
    if (unopened->question != 0 && from.port != 0 && bounce_budget_.take(kDirectoryAnswerRate, context_.now))
      bounce(*unopened, from, context_.host, rotation_.retirement());
  } else if (const auto* const bounced = std::get_if<joining::Bounce>(&outcome)) {
    if (bounced->question == asked_) on(*bounced);
  }
  if (envelope == nullptr) return;
  if (!context_.mesh->accepts(envelope->secret) &&
      !std::holds_alternative<joining::SignedTerms>(envelope->message))
    return;
  std::visit(
      Overloaded{
          [&](joining::Application& application) { on(*envelope, application); },
          [&](joining::Poll& asked) { on(*envelope, asked); },
          [&](joining::Missed& missed) { on(*envelope, missed); },
          [&](joining::ListingCheck& check) { on(*envelope, check); },
          [&](joining::Unlisted& unlisted) { removal_.on(envelope->question, unlisted); },
          [&](joining::Introduction& introduction) { members_.hear_of(introduction.member, context_.now); },
          [&](joining::SecretsHeld& held) {
            if (members_.find(held.from) != nullptr) rotation_.note(held);
          },
          [&](joining::Farewell& farewell) {
            if (farewell.relay != context_.self) members_.note(farewell);
          },
          [](joining::NumberTaken&) {},
          [&](joining::Refused& refused) { on(*envelope, refused); },
          [&](auto& answered) {
            if (takes_answer_to(envelope->question)) on(std::move(answered));
          },
      },
      envelope->message);
}

void Directory::on(const Envelope& asked, const joining::Application& application) {
  // We may be about to learn that we were removed. It will ask again.
  if (context_.listing_in_doubt || context_.custody.is_going_back()) return;
  const Relay& relay = application.member.relay;
  if (refuses_release(asked, relay.trunk_address, application.reads)) return;
  const Mesh& mesh = *context_.mesh;
  std::optional<std::string> objection =
      joining::Member(application.member).apply_to(joining::listed_part_of(mesh));
  if (members_.is_full())
    objection = fmt::format("the mesh has {} joined relays already", joining::Members::kMax);
  if (is_joined(context_.self)) objection = "it is a joined relay itself; name one of the mesh file";
  if (context_.removed) objection = "the other relays' mesh file does not list it";
  if (objection) return answer(asked, relay.trunk_address, joining::Refused{*std::move(objection)});
  if (mesh.find(mesh.id_for(number_of(relay.id))) != nullptr)
    return answer(asked, relay.trunk_address, joining::NumberTaken{});
  tell_terms(asked, relay.trunk_address, mesh.signing_key, asked.question);
}

void Directory::tell_terms(const Envelope& asked, const Address& to, const Secret& signing_key,
                           std::uint64_t challenge) {
  if (!answer_budget_.take(kDirectoryAnswerRate, context_.now, kSigningCost)) return;
  Terms terms = Terms::of(*context_.mesh);
  const Signature signature = sign(signing_key, terms.statement(challenge));
  answer(asked, to, joining::SignedTerms{std::move(terms), signature, rotation_.other_is_old()});
}

std::uint64_t Directory::challenge_for(Question question) const {
  return Random(derive(challenge_seed_, "challenge", question))();
}

void Directory::take_secret(const Secret& secret) {
  if (secrets_.read(secret)) terms_digest_ = 0;
}

void Directory::on(const Envelope& asked, const joining::Poll& poll) {
  const MeshView& view = *watch_.view();
  const auto* const member = std::get_if<joining::Member>(&poll.from);
  const Relay* const asker =
      member != nullptr ? &member->relay : view.mesh->find(std::get<RelayId>(poll.from));
  if (asker == nullptr || refuses_release(asked, asker->trunk_address, poll.reads)) return;
  if (member != nullptr) {
    members_.hear_of(*member, context_.now);
    if (context_.removed) return answer(asked, asker->trunk_address, joining::Removed{});
    if (!is_joined(context_.self) && !context_.listing_in_doubt && poll.terms != terms_digest())
      tell_terms(asked, asker->trunk_address, rotation_.signing_key_for(poll.trusted), poll.challenge);
  }
  // A listed relay would take the few that we know of yet for all.
  if (poll.pages == offered_ || (member == nullptr && context_.mesh_is_partial)) return;
  std::array<std::vector<joining::Member>, joining::kPages> pages;
  std::uint32_t whole = 0;
  for (const Relay& relay : view.mesh->joined()) {
    if (!view.of(relay).up) continue;
    whole += Page::digest_of(relay.id);
    const std::uint8_t number = Page::number_for(relay.id);
    const joining::Member* const known = members_.find(relay.id);
    if (known != nullptr && poll.pages[number] != offered_[number]) pages[number].push_back(*known);
  }
  for (std::uint8_t number = 0; number < joining::kPages; ++number) {
    if (poll.pages[number] != offered_[number])
      answer(asked, asker->trunk_address, Page{number, std::move(pages[number]), whole});
  }
}

void Directory::on(const Envelope& asked, const joining::Missed& missed) {
  const MeshView& view = *watch_.view();
  const Relay* const asker = view.mesh->find(missed.from);
  if (asker == nullptr) return;
  for (const RelayId id : missed.relays) {
    const Relay* const relay = view.mesh->find(id);
    if (const std::optional<joining::Farewell> farewell = members_.farewell_of(id)) {
      answer(asked, asker->trunk_address, *farewell);
    } else if (relay != nullptr && members_.find(id) != nullptr && view.of(*relay).up) {
      answer(asked, asker->trunk_address, joining::Introduction{*members_.find(id)});
    }
  }
}

void Directory::on(const Envelope& asked, const joining::ListingCheck& check) {
  if (context_.mesh->find(check.from) == nullptr)
    answer(asked, check.trunk_address, removal_.denial_of(check));
  refuses_release(asked, check.trunk_address, check.reads);
}

/// It cannot open our trunks, and so can learn why only here.
bool Directory::refuses_release(const Envelope& asked, const Address& to, Formats reads) {
  const Format format = context_.mesh->format;
  if (reads.has(format)) return false;
  answer(asked, to,
         joining::Refused{fmt::format("the mesh writes version {}, and this relay's release reads only {}",
                                      format,
                                      format > reads.newest ? fmt::format("up to {}", reads.newest)
                                                            : fmt::format("from {} on", reads.oldest))});
  return true;
}

/// With the asker's secret, which may be the only one of a rotation that it has yet.
void Directory::answer(const Envelope& asked, const Address& to, joining::Message message) {
  if (!answer_budget_.take(kDirectoryAnswerRate, context_.now)) return;
  if (encode(message).size() > joining::kMessageBytesMax)
    message = joining::Refused{"the mesh file lists too many relays to be passed on"};
  joining::post({asked.question, asked.secret, std::move(message)}, to, context_.random, context_.host,
                answers_++);
}

bool Directory::takes_answer_to(Question question) {
  if (question < answered_ || question > asked_) return false;
  answered_ = question;
  return true;
}

void Directory::on(joining::SignedTerms told) {
  Terms& terms = told.terms;
  if (!is_joined(context_.self) || asked_ - answered_ >= polled_.size() || terms.digest() == terms_digest())
    return;
  if (!is_signed(context_.mesh->public_key(), terms.statement(challenge_for(answered_)), told.signature)) {
    const auto former = former_keys_.find(terms.mesh.public_key());
    if (former != former_keys_.end() && context_.now < former->second + kReloadsTakeAtMost) {
      removed_[answerer()] = context_.now;
    } else if (dismissal_.empty() && heeds_objection_of(*context_.mesh)) {
      dismissal_ = "the listed relays have restarted with another signing key";
    }
    return;
  }
  refusal_.clear();
  if (std::optional<std::string> objection = context_.as_member().objection_in(terms.mesh)) {
    if (dismissal_.empty() && !heeds_objection_of(terms.mesh)) return;
    dismissal_ = *std::move(objection);
  }
  if (!secrets_.fill_in(told)) return;
  if (terms.mesh.public_key() != context_.mesh->public_key())
    former_keys_[context_.mesh->public_key()] = context_.now;
  retired_ = false;
  terms_digest_ = terms.digest();
  terms.correct_loopback(polled_[answered_ % polled_.size()].address);
  next_mesh_ = std::make_shared<const Mesh>(std::move(terms.mesh));
}

RelayId Directory::answerer() const {
  return asked_ - answered_ < polled_.size() ? polled_[answered_ % polled_.size()].relay : kNoRelay;
}

/// One file may be an older one, amid a reload. So we turn to each other listed relay first.
bool Directory::heeds_objection_of(const Mesh& file) {
  if (answerer() == kNoRelay) return false;
  objectors_[answerer()] = context_.now;
  const MeshView& view = *watch_.view();
  std::size_t holders = 0;
  std::size_t objecting = 0;
  bool all_asked = true;
  for (const Relay& relay : view.mesh->listed()) {
    if (!holds_results(file, relay.id)) continue;
    ++holders;
    objecting += objectors_.count(relay.id);
    all_asked &= objectors_.contains(relay.id) || !view.of(relay).up;
  }
  return objecting >= kObjectorsEnough || (all_asked && 2 * objecting > holders);
}

void Directory::on(const joining::Removed& /*removed*/) {
  removed_[answerer()] = context_.now;
}

void Directory::on(const Page& page) {
  told_[page.number].clear();
  for (const joining::Member& member : page.members) {
    told_[page.number].push_back(member.relay.id);
    members_.hear_of(member, context_.now);
  }
  std::uint32_t whole = 0;
  for (const std::uint32_t digest : told_digests()) whole += digest;
  was_told_of_all_ |= whole == page.whole;
  if (context_.acquainted || !is_told(context_.self)) return;
  context_.acquainted = whole == page.whole;
  if (context_.acquainted) watch_.tell_all();
}

joining::PageDigests Directory::told_digests() const {
  joining::PageDigests digests{};
  for (std::size_t number = 0; number < joining::kPages; ++number) {
    for (const RelayId id : told_[number]) digests[number] += Page::digest_of(id);
  }
  return digests;
}

bool Directory::is_told(RelayId id) const {
  return std::ranges::count(told_[Page::number_for(id)], id) != 0;
}

void Directory::on(const Envelope& envelope, const joining::Refused& refused) {
  if (is_joined(context_.self)) {
    if (takes_answer_to(envelope.question)) dismissal_ = refused.why;
  } else if (envelope.question == context_.run && std::exchange(refusal_, refused.why) != refused.why) {
    context_.host.log(ControlHost::Severity::kWarning, fmt::format("version_mismatch why={:?}", refused.why));
  }
}

/// Anybody could have sent it, so it counts only once the listed relays must have forgotten us.
void Directory::on(const joining::Bounce& bounced) {
  if (is_joined(context_.self)) secrets_.note_refused();
  if (is_joined(context_.self) && context_.now > followed_at_ + kJoinedForgottenAfter)
    dismissal_ = bounced.why;
  retired_ = bounced.retirement &&
             secrets_equal(*bounced.retirement, joining::proof_of_retirement(context_.mesh->secret));
  if (std::exchange(refusal_, bounced.why) == bounced.why) return;
  context_.host.log(ControlHost::Severity::kWarning,
                    fmt::format("poll_refused relay={} why={:?}", context_.name_of(source_), bounced.why));
}

/// Without proof, a forger could end only matches that have stood still until their players gave up.
bool Directory::is_shut_out() const {
  return retired_ ? !plays_with_outcasts() : context_.now > of_use_at_ + 5 * kJoinedForgottenAfter;
}

bool Directory::plays_with_outcasts() const {
  const std::vector<RelayCondition>& relays = watch_.view()->relays;
  return std::ranges::count(relays, true, &RelayCondition::up) > 1 &&
         std::ranges::any_of(relays,
                             [](const RelayCondition& its) { return its.up && its.load.leading > 0; });
}

std::uint64_t Directory::terms_digest() {
  if (!terms_digest_) terms_digest_ = Terms::of(*context_.mesh).digest();
  return *terms_digest_;
}

bool Directory::is_complete() const {
  if (members_.have_changed()) return false;
  if (is_joined(context_.self)) return context_.acquainted;
  // With an empty disk, only the others can say whether the mesh has had any.
  if (!context_.custody.has_had_joined()) return watch_.has_tried_everyone();
  return was_told_of_all_ || context_.now >= started_at_ + kWaitForPages;
}

bool Directory::has_news() const {
  return (members_.have_changed() && context_.now >= composed_at_ + kDirectoryPeriod) ||
         must_come_to_hide_seats(*context_.mesh);
}

/// A joined relay is told with the terms.
bool Directory::must_come_to_hide_seats(const Mesh& mesh) const {
  return !is_joined(context_.self) && !mesh.hide_seats && context_.custody.is_fronted();
}

std::shared_ptr<const Mesh> Directory::with_members(std::shared_ptr<const Mesh> mesh) {
  if (members_.have_changed()) composed_at_ = context_.now;
  // A joined relay goes by what it was told, though it may have heard of other threads since.
  if (!is_joined(context_.self)) terms_digest_.reset();
  mesh = members_.add_to(std::move(mesh));
  if (std::ranges::any_of(mesh->joined(), &Relay::entry)) context_.custody.note_fronted();
  if (must_come_to_hide_seats(*mesh)) {
    const auto hiding = std::make_shared<Mesh>(*mesh);
    hiding->hide_seats = true;
    mesh = hiding;
  }
  rotation_.follow(*mesh, context_.custody.used_secrets(), context_.now);
  if (!mesh->joined().empty()) {
    had_members_at_ = context_.now;
    context_.custody.note_joined(true);
  }
  return mesh;
}

/// A joined relay keeps to a near listed one, so that it does not waver between two mesh files. Otherwise any
/// will do, and another each time, since it may know as little as we do.
const Relay* Directory::choose_source() {
  const MeshView& view = *watch_.view();
  if (is_joined(context_.self)) {
    for (auto* const avoided : {&objectors_, &removed_})
      std::erase_if(*avoided, [&](const auto& its) { return context_.now > its.second + kSourceAvoidedFor; });
    const Relay& best = *std::ranges::min_element(view.mesh->listed(), {}, [&](const Relay& relay) {
      const RelayCondition& condition = view.of(relay);
      return std::tuple(!condition.up, removed_.contains(relay.id), objectors_.contains(relay.id),
                        condition.draining, relay.entry, relay.site != view.me().site, relay.id != source_,
                        condition.rtt);
    });
    if (view.of(best).up) return &best;
  }
  return draw_relay();
}

const Relay* Directory::draw_relay() {
  const MeshView& view = *watch_.view();
  const std::vector<Relay>& relays = view.mesh->relays;
  const std::size_t first = context_.random() % relays.size();
  for (std::size_t step = 0; step < relays.size(); ++step) {
    const Relay& relay = relays[(first + step) % relays.size()];
    if (relay.id != context_.self && view.of(relay).up) return &relay;
  }
  return nullptr;
}

void Directory::poll(const Relay* source) {
  joining::Poll asking{.from = context_.self, .pages = told_digests(), .reads = context_.mesh->readable};
  if (is_joined(context_.self)) {
    asking.from = context_.as_member();
    asking.terms = terms_digest();
    asking.trusted = context_.mesh->public_key();
    asking.challenge = challenge_for(asked_ + 1);
  }
  std::optional<Address> to = source != nullptr ? std::optional(source->trunk_address) : std::nullopt;
  // The listed relays may have moved, or send with a secret that we have yet to be told.
  if (is_joined(context_.self) && (source == nullptr || (is_joined(source->id) && asked_ % 2 == 0))) {
    std::vector<Address> places = join_addresses_;
    const std::span<const Relay> listed = context_.mesh->listed();
    places.push_back(listed[context_.random() % listed.size()].trunk_address);
    to = places[context_.random() % places.size()];
  }
  if (!to) return;
  joining::post({++asked_, secrets_.to_try(), std::move(asking)}, *to, context_.random, context_.host);
  polled_[asked_ % polled_.size()] = {
      source != nullptr && source->trunk_address == *to ? source->id : kNoRelay, *to};
}

void Directory::review_members(const Relay* source) {
  const MeshView& view = *watch_.view();
  const Instant now = context_.now;
  // With no listed relay to introduce them again, joined relays that forgot each other would stay apart. And
  // our own pause is nobody else's silence.
  const bool keeps_all = (is_joined(context_.self) && (source == nullptr || is_joined(source->id))) ||
                         now > polled_at_ + kJoinedForgottenAfter / 2;
  // The silence may be our own, and a mesh that seems to have no entry relay gives its seats away in tickets.
  const auto is_up = [&](const Relay& relay) { return view.of(relay).up; };
  const bool keeps_entries =
      2 * std::ranges::count_if(view.mesh->listed(), is_up) <= std::ssize(view.mesh->listed());
  offered_ = {};
  if (source == nullptr) told_ = {};
  for (const Relay& relay : view.mesh->joined()) {
    if (view.of(relay).up) offered_[Page::number_for(relay.id)] += Page::digest_of(relay.id);
    if (keeps_all || (keeps_entries && relay.entry) || is_up(relay) || is_told(relay.id))
      members_.renew(relay.id, now);
    had_members_at_ = now;
  }
  context_.counters.joined_relays_lost += members_.expire(now);
  context_.custody.note_joined(now < had_members_at_ + kJoinedRemembered);
}

void Directory::review_fellows() {
  const MeshView& view = *watch_.view();
  std::set<RelayId> fellows;
  for (const auto& [shard, its] : fellows_) fellows.insert(its.begin(), its.end());
  const std::vector<RelayId> ended = members_.ended_among(fellows, view);
  joining::Missed missed{context_.self};
  std::ranges::copy_if(fellows, std::back_inserter(missed.relays), [&](RelayId id) {
    const Relay* const relay = view.mesh->find(id);
    return (relay == nullptr || !view.of(*relay).up) && std::ranges::count(ended, id) == 0;
  });
  if (missed.relays.empty()) return;
  const auto first = static_cast<std::ptrdiff_t>(context_.random() % missed.relays.size());
  std::rotate(missed.relays.begin(), missed.relays.begin() + first, missed.relays.end());
  missed.relays.resize(std::min(missed.relays.size(), joining::Missed::kRelaysMax));
  for (int count = 0; count < kAskedAfterFellows; ++count) {
    if (const Relay* const relay = draw_relay()) context_.post(relay->trunk_address, missed);
  }
}

void Directory::beat() {
  removal_.beat();
  if (context_.now < polled_at_ + kDirectoryPeriod) return;
  if (is_joined(context_.self) && secrets_.review() && dismissal_.empty())
    dismissal_ = "its new secret has not come to the --secret-file";
  // At the first beat nobody has been probed yet.
  if (!is_joined(context_.self) && polled_at_ != kLongAgo) removal_.ask();
  if (is_joined(context_.self) || context_.custody.has_had_joined()) {
    const Relay* const source = choose_source();
    source_ = source != nullptr ? source->id : kNoRelay;
    if (source != nullptr && !is_joined(source_)) followed_at_ = context_.now;
    if (followed_at_ == context_.now || !is_joined(context_.self) || plays_with_outcasts())
      of_use_at_ = context_.now;
    review_members(source);
    poll(source);
    review_fellows();
  }
  polled_at_ = context_.now;
}

void Directory::say_farewell(bool well) {
  if (!is_joined(context_.self)) return;
  for (const Relay& relay : context_.mesh->relays) {
    if (relay.id != context_.self) context_.post(relay.trunk_address, joining::Farewell{context_.self, well});
  }
}

}  // namespace tw::control
