#include "control/control_plane.h"

#include <fmt/format.h>

#include "control/archive.h"
#include "control/births.h"
#include "control/chronicle.h"
#include "control/creations.h"
#include "control/feed.h"
#include "control/feed_readers.h"
#include "control/home.h"
#include "control/inquiries.h"
#include "control/inspections.h"
#include "control/misfits.h"
#include "control/recorder.h"
#include "control/vigil.h"

namespace tw {

using namespace control;

namespace {

constexpr Duration kViewPeriod = 250ms;
/// Once its seats are gone, a draining relay waits this long for requests, which may never stop coming.
constexpr Duration kDrainGrace = 1s;

}  // namespace

/// Only routes: each event goes to the part whose job it is.
class ControlPlane::Parts {
 public:
  Parts(const Settings& settings, std::shared_ptr<const Mesh> mesh, GameShelf games, ControlHost& host,
        Instant now)
      : context(settings, std::move(mesh), std::move(games), host, now), started_at_(now), beat_at_(now) {
    watch.set_own(capacity_.load());
  }

  void deliver(RelayId from, Message& message, Instant arrival);
  void hear(PortIndex shard, Report& report);
  void ask(RequestId id, Request& request);
  void damaged();
  Instant run();
  void reload(std::shared_ptr<const Mesh> mesh, GameShelf games);
  void drain();

  Context context;
  Watch watch{context};
  Misfits misfits{context, watch};
  Recorder recorder{context, watch};
  bool drained = false;
  bool ready = false;

 private:
  void saved(const MatchId& match);
  void welcome_returned();
  void beat();
  void publish();
  void order_all(const Order& order);
  void review_drain();
  [[nodiscard]] reply::Status status() const;

  Capacity capacity_{context};
  Leads leads_{context, watch};
  Births births_{context, watch, capacity_, leads_};
  Creations creations_{context, watch};
  Saver saver_{context, watch, [this](const MatchId& match) { saved(match); }};
  Inquiries inquiries_{context, watch, saver_};
  Repair repair_{context, watch};
  Archive archive_{context, watch};
  Home home_{context, repair_};
  Vigil vigil_{context, home_, inquiries_};
  Chronicle chronicle_{context, watch};
  FeedReaders feed_readers_{context, watch};
  Feed feed_;
  Inspections inspections_{context, watch, leads_, feed_};

  Instant started_at_;
  Instant beat_at_;
  Instant published_at_ = kLongAgo;
  Instant drain_began_at_ = kNever;
  Instant emptied_at_ = kNever;
};

void ControlPlane::Parts::deliver(RelayId from, Message& message, Instant arrival) {
  std::visit(Overloaded{
                 [&](Probe& probe) { watch.on(from, probe, arrival); },
                 [&](Echo& echo) { watch.on(from, echo, arrival); },
                 [&](Found& found) { births_.on(from, std::move(found), arrival); },
                 [&](Founding& founding) { creations_.on(from, founding); },
                 [&](Announce& announce) { home_.on(from, announce); },
                 [&](Noted& noted) {
                   leads_.on(from, noted);
                   births_.review(noted.match);
                 },
                 [&](Keep& keep) { home_.on(from, std::move(keep)); },
                 [&](Kept& kept) { saver_.on(from, kept); },
                 [&](Settled& settled) { home_.on(from, settled); },
                 [&](Ask& ask) { home_.on(from, ask); },
                 [&](Tell& tell) { inquiries_.on(from, std::move(tell)); },
                 [&](Vouch& vouch) { inquiries_.on(from, vouch); },
                 [&](Visit& visit) { leads_.on(from, visit); },
                 [&](Visited& visited) { inquiries_.on(from, std::move(visited)); },
                 [&](Deliver& delivery) { leads_.on(from, std::move(delivery)); },
                 [&](report::Obeyed& obeyed) { inquiries_.on(obeyed); },
                 [&](ReadLog& read) { chronicle_.on(from, read); },
                 [&](LogRead& read) {
                   if (!feed_readers_.take(read)) chronicle_.on(from, std::move(read));
                 },
                 [&](Survey& survey) { archive_.on(from, survey); },
                 [&](Surveyed& surveyed) { repair_.on(from, std::move(surveyed)); },
                 [&](Compare& compare) { archive_.on(from, compare); },
                 [&](Compared& compared) { repair_.on(from, compared); },
                 [&](Fetch& fetch) { archive_.on(from, fetch); },
                 [&](Fetched& fetched) { repair_.on(from, std::move(fetched)); },
                 [&](Absorbed& absorbed) { archive_.on(from, absorbed); },
                 [&](Inspect& inspect) {
                   if (inspections_.orders_drain(inspect)) drain();
                   inspections_.answer(from, inspect, status());
                 },
                 [&](recording::Message& inner) { recorder.on(from, std::move(inner)); },
                 [&](Inspected& inspected) { inspections_.on(from, std::move(inspected)); },
             },
             message);
  welcome_returned();
}

void ControlPlane::Parts::welcome_returned() {
  for (const RelayId peer : watch.take_returned()) {
    saver_.distrust(peer);
    leads_.remind(peer);
    recorder.mender.doubt(peer);
    repair_.hurry(peer);
  }
}

void ControlPlane::Parts::hear(PortIndex shard, Report& report) {
  std::visit(Overloaded{
                 [&](report::Leading& leading) {
                   leads_.on(leading);
                   births_.review(leading.whereabouts.match);
                 },
                 [&](report::NotLeading& gone) {
                   leads_.forget(gone.match);
                   births_.on(gone);
                 },
                 [&](report::Stillborn& stillborn) { births_.on(stillborn); },
                 [&](report::Finished& finished) { saver_.save(finished.result); },
                 [&](report::Seeking& seeking) { inquiries_.seek(seeking.match); },
                 [&](report::Details& details) { leads_.on(std::move(details)); },
                 [&](report::Obeyed& obeyed) { context.send(obeyed.asker, obeyed); },
                 [&](report::Load& load) { capacity_.on(shard, std::move(load)); },
                 [&](recording::Cut& cut) { recorder.outbox.add(std::move(cut)); },
                 [&](report::Activity& activity) { feed_.add(activity); },
             },
             report);
}

void ControlPlane::Parts::ask(RequestId id, Request& request) {
  using Purpose = Inquiries::Purpose;
  ControlHost& host = context.host;
  std::visit(Overloaded{
                 [&](request::Create& create) { creations_.start(id, std::move(create)); },
                 [&](request::LookUp& look) { inquiries_.start(id, Purpose::kLookUp, look.match); },
                 [&](request::End& end) { inquiries_.start(id, Purpose::kEnd, end.match); },
                 [&](request::ReadResult& read) { inquiries_.start(id, Purpose::kReadResult, read.match); },
                 [&](request::Order& order) { inquiries_.order(id, std::move(order)); },
                 [&](request::Endings& endings) { feed_readers_.start(id, std::move(endings)); },
                 [&](request::PingTicket&) {
                   host.reply(id, reply::PingTicket{issue_ping_ticket(*watch.view(), context.random)});
                 },
                 [&](request::Drain&) {
                   drain();
                   host.reply(id, status());
                 },
                 [&](request::Status&) { host.reply(id, status()); },
                 [&](request::Feed& feed) { host.reply(id, feed_.read(feed, context.now)); },
                 [&](recording::Locate& locate) { recorder.searches.start(id, locate); },
                 [&](recording::Read& read) { recorder.reads.start(id, std::move(read)); },
                 [&](request::Inspect& inspect) { inspections_.start(id, inspect); },
             },
             request);
}

void ControlPlane::Parts::saved(const MatchId& match) {
  leads_.forget(match);
  context.host.order(context.me().port_for(match), order::Saved{match});
}

void ControlPlane::Parts::damaged() {
  ++context.counters.store_damages;
  context.host.log(ControlHost::Severity::kWarning, "store_damaged action=repairing");
  saver_.distrust(context.self);
  home_.distrust_disk();
  chronicle_.start_over();
  repair_.start_over();
}

Instant ControlPlane::Parts::run() {
  if (context.now >= beat_at_) {
    // On a grid, so that periods which are multiples of the beat are kept. Never a burst of missed beats.
    beat_at_ += kBeat * ((context.now - beat_at_) / kBeat + 1);
    beat();
  }
  while (!context.to_self.empty()) {
    Message message = std::move(context.to_self.front());
    context.to_self.pop_front();
    deliver(context.self, message, context.now);
  }
  context.trunks.flush();
  context.host.flush();
  return beat_at_;
}

void ControlPlane::Parts::beat() {
  watch.set_own(capacity_.load());
  watch.beat();
  if (watch.view_is_outdated() || context.now >= published_at_ + kViewPeriod) publish();
  ready |= watch.has_tried_everyone();
  creations_.beat();
  births_.beat();
  leads_.beat();
  saver_.beat();
  inquiries_.beat();
  inspections_.beat();
  repair_.beat();
  archive_.beat();
  home_.beat();
  vigil_.beat();
  chronicle_.beat();
  feed_readers_.beat();
  recorder.beat();
  if (context.draining) review_drain();
}

void ControlPlane::Parts::publish() {
  published_at_ = context.now;
  watch.publish(capacity_.shedding());
  order_all(order::UseView{watch.view()});
}

void ControlPlane::Parts::order_all(const Order& order) {
  for (unsigned port = 1; port <= context.me().threads; ++port)
    context.host.order(static_cast<PortIndex>(port), order);
}

void ControlPlane::Parts::reload(std::shared_ptr<const Mesh> mesh, GameShelf games) {
  const std::uint64_t old_layout = context.homes.layout();
  context.mesh = std::move(mesh);
  context.games = std::move(games);
  context.homes = Homes(*context.mesh);
  context.trunks.set_mesh(context.mesh);
  watch.mesh_changed();
  order_all(order::UseGames{context.games});
  publish();
  if (context.homes.layout() == old_layout) return;
  leads_.mesh_changed();
  recorder.mender.doubt_all();
  archive_.mesh_changed();
  repair_.start_over();
}

void ControlPlane::Parts::drain() {
  if (std::exchange(context.draining, true)) return;
  drain_began_at_ = context.now;
  watch.tell_all();
  publish();
  order_all(order::Drain{});
}

void ControlPlane::Parts::review_drain() {
  if (!capacity_.is_empty(drain_began_at_) || !births_.idle()) return;
  emptied_at_ = std::min(emptied_at_, context.now);
  if (!recorder.may_exit(emptied_at_)) return;
  drained |= (creations_.idle() && inquiries_.idle()) || context.now >= emptied_at_ + kDrainGrace;
}

reply::Status ControlPlane::Parts::status() const {
  reply::Status status{.self = context.seats_of({{context.self}}).front(),
                       .now = context.now,
                       .uptime = context.now - started_at_,
                       .ready = ready,
                       .draining = context.draining,
                       .drained = drained,
                       .caught_up = repair_.is_caught_up(),
                       .results_stored = archive_.count(),
                       .results_unsaved = saver_.unsaved(),
                       .store_trouble = context.store_trouble(),
                       .shards = capacity_.reports(),
                       .counters = context.counters};
  for (const RelayId relay : repair_.awaited()) status.awaited.emplace_back(context.name_of(relay));
  status.recordings = recorder.figures;
  for (const RelayId relay : keepers_of(context.homes)) status.keepers.emplace_back(context.name_of(relay));
  status.counters.trunk_bytes_out = context.trunks.bytes_sent();
  for (const auto& game : context.games) status.games.emplace_back(game->table().name);
  const MeshView& view = *watch.view();
  for (const Relay& relay : view.mesh->relays) {
    const RelayCondition& condition = view.of(relay);
    status.peers.push_back({.seat = {relay.id, relay.name, view.mesh->sites[relay.site].name},
                            .up = condition.up,
                            .draining = condition.draining,
                            .same_mesh = watch.shares_layout(relay.id),
                            .rtt = condition.rtt,
                            .leading = condition.load.leading,
                            .standing_by = condition.load.standing_by,
                            .busy = condition.load.busy_permille / 1000.0,
                            .room = condition.load.room,
                            .spare_millicores = condition.load.spare_millicores,
                            .mismatch = misfits.mismatch_of(relay)});
  }
  return status;
}

ControlPlane::ControlPlane(const Settings& settings, std::shared_ptr<const Mesh> mesh, GameShelf games,
                           ControlHost& host, Instant now)
    : parts_(std::make_unique<Parts>(settings, std::move(mesh), std::move(games), host, now)) {}

ControlPlane::~ControlPlane() = default;

ControlPlane::Parts& ControlPlane::at(Instant now) {
  parts_->context.now = std::max(parts_->context.now, now);
  return *parts_;
}

std::shared_ptr<const MeshView> ControlPlane::view() const {
  return parts_->watch.view();
}

void ControlPlane::receive(ByteSpan datagram, Instant arrival, Instant now) {
  Parts& parts = at(now);
  const std::optional<Trunks::Delivery> delivery = parts.context.trunks.receive(datagram);
  if (!delivery || delivery->from.port != kControlPort) {
    parts.misfits.examine(datagram);
    ++parts.context.counters.bad_datagrams;
    return;
  }
  for (const ByteView bytes : delivery->messages) {
    std::optional<Message> message;
    if (!bytes.empty() && bytes[0] == kMessageVersion) message = decode<Message>(bytes.subspan(1));
    if (!bytes.empty() && bytes[0] != kMessageVersion)
      parts.misfits.note_messages(delivery->from.relay, bytes[0]);
    if (message) {
      parts.deliver(delivery->from.relay, *message, arrival);
    } else {
      ++parts.context.counters.bad_datagrams;
    }
  }
}

void ControlPlane::hear(PortIndex shard, Report report, Instant now) {
  at(now).hear(shard, report);
}

void ControlPlane::stored(store::Outcome outcome, Instant now) {
  Parts& parts = at(now);
  if (outcome.damaged) parts.damaged();
  parts.context.finish(std::move(outcome));
}

void ControlPlane::shelved(recording::Shelved shelved, Instant now) {
  at(now).recorder.keeper.shelved(std::move(shelved));
}

void ControlPlane::ask(RequestId id, Request request, Instant now) {
  at(now).ask(id, request);
}

Instant ControlPlane::run(Instant now) {
  return at(now).run();
}

std::optional<std::string> ControlPlane::reload(std::shared_ptr<const Mesh> mesh, GameShelf games,
                                                Instant now) {
  const Relay& before = parts_->context.me();
  const Relay* const after = mesh->find(before.id);
  if (after == nullptr)
    return fmt::format("relay \"{}\" is not in the new mesh file: drain it instead", before.name);
  if (after->threads != before.threads) {
    return fmt::format("relay \"{}\" runs {} threads, and needs a restart to run {}", before.name,
                       before.threads, after->threads);
  }
  at(now).reload(std::move(mesh), std::move(games));
  return std::nullopt;
}

void ControlPlane::drain(Instant now) {
  at(now).drain();
}

bool ControlPlane::drained() const {
  return parts_->drained;
}

bool ControlPlane::ready() const {
  return parts_->ready;
}

}  // namespace tw
