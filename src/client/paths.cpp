// Which links exist, and what keeps them alive and measured. path_choice.cpp picks among them.
#include "client/paths.h"

namespace tw::client {
namespace {

constexpr Duration kKeepaliveGap = 5s;
/// The first after a new Route comes sooner by up to this, which is still after the survey.
constexpr Duration kKeepaliveSpread = 3500ms;
constexpr Duration kSearchGap = 250ms;
constexpr Duration kProbeGap = 100ms;
/// A path that has been suspect for long is probed this many times less often than that is long.
constexpr int kSuspectBackoff = 4;
constexpr Duration kSuspectProbeGapMax = 1s;

/// The way that costs least is watched while another is used, for the moment that it is as good again.
constexpr Duration kPassedOverProbeGap = 1s;
/// So is an entry relay that is this much nearer than the one in use.
constexpr Duration kNearerEntry = 15ms;

/// A survey waits this long after a change of authority, which has enough to do.
constexpr Duration kSurveyDelay = 300ms;
constexpr Duration kSurveyLength = 1s;
constexpr Duration kSurveyGap = 30s;
/// Nearer than this to the authority, no detour can save enough.
constexpr Duration kDetourFromRtt = 15ms;

/// What a successor usually needs between naming itself and its first frame, and what it may need.
constexpr Duration kElectionTime = 50ms;
constexpr Duration kCandidacy = 1s;

/// While nothing at all comes down, the fault is likely the player's own line, and questions would only fill
/// it.
constexpr Duration kDeafAfter = 300ms;
constexpr Duration kRestMax = 1s;

/// A line that is merely slow delivers down a path after it was given up. Each time, patience doubles.
constexpr Duration kAddedPatienceMin = 60ms;
constexpr Duration kAddedPatienceMax = 1s;
constexpr Duration kAddedPatienceHalfLife = 5s;
/// Each frame in its turn takes this off, so a line that is quick again soon has none.
constexpr Duration kPatiencePerFrame = 8ms;

constexpr std::size_t kEntriesMax = 8;

static_assert(3 * kKeepaliveGap < kLinkIdleMax);

/// Marks a probe of a suspect path. Its answer shows that the path works again, but times only the stall.
constexpr std::uint32_t kSentInTrouble = 1;

/// A probe carries the time that it left, so nothing need be remembered about it.
std::uint32_t token_of(Instant time) {
  return static_cast<std::uint32_t>(to_us(time.time_since_epoch())) & ~kSentInTrouble;
}

}  // namespace

Paths::Paths(LinkContext& context, const Ticket& ticket) : context_(context), ticket_(ticket) {
  for (const TicketRelay& seat : std::span{ticket.relays}.first(ticket.seat_count)) {
    route_.seats.push_back({seat.relay, seat.address});
  }
  if (!route_.seats.empty()) route_.authority = route_.seats.front().relay;
  for (const TicketRelay& way : ticket.relays) {
    if (way.is_entry()) entries_.push_back({way.relay, way.address});
  }
}

Path* Paths::find(std::uint8_t tag) const {
  if (primary_ != nullptr && primary_->link.tag() == tag) return primary_;
  const auto found = std::ranges::find_if(paths_, [&](const auto& path) { return path->link.tag() == tag; });
  return found == paths_.end() ? nullptr : found->get();
}

void Paths::set_interface_count(std::uint32_t count) {
  if (count == interface_count()) return;
  context_.network.set_interface_count(count);
  if (primary_ != nullptr && primary_->link.via() >= count) primary_ = nullptr;
  std::erase_if(paths_, [&](const auto& path) { return path->link.via() >= count; });
  interfaces_ = {};
  wake();
}

void Paths::set_searching(bool searching) {
  if (std::exchange(searching_, searching) != searching) wake();
}

bool Paths::is_surveying(Instant now) const {
  return now >= survey_at_ && now < survey_at_ + kSurveyLength;
}

void Paths::put_off_survey(Instant now) {
  survey_at_ = std::max(survey_at_, now + kSurveyLength);
}

void Paths::run_upkeep(Instant now) {
  if (now >= survey_at_ + kSurveyLength) survey_at_ = now + kSurveyGap;
  heard_at_ = std::min(heard_at_, now);
  choose_primary(now);
  arrange_links(now);
  next_update_ = is_surveying(now) ? survey_at_ + kSurveyLength : survey_at_;
  for (const auto& path : paths_) next_update_ = std::min(next_update_, keep_up(*path, now));
  if (primary_ != nullptr && primary_->link.is_doubted()) choose_primary(now);
}

void Paths::arrange_links(Instant now) {
  const bool try_detours = is_surveying(now) && primary_ != nullptr && rtt(*primary_) > kDetourFromRtt;
  const std::span relays{ticket_.relays};
  const std::span others = searching_    ? relays
                           : try_detours ? relays.subspan(ticket_.seat_count, ticket_.detour_count)
                                         : relays.first(0);

  const auto lists = [](const auto& list, const Path& path) {
    return std::ranges::any_of(list, [&](const auto& entry) {
      return entry.relay == path.relay && entry.address == path.link.address();
    });
  };
  for (const auto& path : paths_) path->to_seat = lists(route_.seats, *path);
  std::erase_if(paths_, [&](const auto& path) {
    return !path->to_seat && path.get() != primary_ && !lists(others, *path);
  });

  const std::uint32_t interface_count = context_.network.interface_count();
  for (std::uint32_t via = 0; via < interface_count; ++via) {
    for (const down::SeatAddress& seat : route_.seats) ensure_path(seat.relay, seat.address, via, true);
  }
  for (const TicketRelay& other : others) {
    // A joined relay that has restarted has a new id. It keeps few links, so more could close one in use.
    if (std::ranges::count(route_.seats, other.address, &down::SeatAddress::address) != 0) continue;
    for (std::uint32_t via = 0; via < interface_count; ++via) {
      if (searching_ || via == primary_->link.via()) ensure_path(other.relay, other.address, via, false);
    }
  }
}

void Paths::ensure_path(RelayId relay, const Address& address, std::uint32_t via, bool to_seat) {
  const auto same = [&](const auto& path) {
    return path->relay == relay && path->link.via() == via && path->link.address() == address;
  };
  // Half the room is kept for seats that a search may yet find.
  if (paths_.size() >= (to_seat ? kPathsMax : kPathsMax / 2) || std::ranges::any_of(paths_, same)) return;
  while (find(next_tag_) != nullptr) ++next_tag_;
  paths_.push_back(std::make_unique<Path>(relay, context_, next_tag_++, via, address));
  paths_.back()->to_seat = to_seat;
}

Duration Paths::rest(Instant now) const {
  if (is_held(now)) return kRestMax;
  const Duration deaf = now - heard_at_;
  // Their answers would crowd the frames out of a slow one.
  const Duration slow = added_patience_ > kDeafAfter ? added_patience(now) : Duration{};
  return std::max(deaf < kDeafAfter ? Duration{} : std::min(deaf / 3, kRestMax), slow);
}

Instant Paths::keep_up(Path& path, Instant now) {
  if (const Instant rested = path.kept_up_at + rest(now); now < rested) return rested;
  path.kept_up_at = now;
  if (!path.link.is_open()) return path.link.update(now);
  if (path.challenge) {
    send(path, up::Response{*path.challenge}, now);
    path.challenge.reset();
  }
  if (now >= where_due(path)) {
    if (size_limit_.was_lowered()) send(path, up::Shrink{size_limit_.bytes()}, now);
    send(path, up::Where{route_.epoch, route_.authority}, now);
    path.link.expect_answer(now);
    path.asked_where_at = now;
  }
  if (now >= probe_due(path, now)) {
    send(path, up::Probe{token_of(now) | (path.suspect ? kSentInTrouble : 0)}, now);
    path.probed_at = now;
  }
  return std::min({path.link.update(now), where_due(path), probe_due(path, now)});
}

void Paths::send(Path& path, const up::Message& message, Instant now) {
  path.link.send(encode_into(scratch_, message), now);
}

void Paths::review_size(Instant now) {
  if (size_limit_.review(now)) ask_everywhere();
  if (primary_ == nullptr || !primary_->link.is_open()) return;
  const std::uint16_t bytes = size_limit_.start_test(now);
  if (bytes != 0) send(*primary_, up::size_test(size_limit_.bytes(), bytes), now);
}

void Paths::report_pieces(Instant now) {
  report_pieces_at_ = kNever;
  for (const auto& path : paths_)
    report_pieces_at_ = std::min(report_pieces_at_, path->link.report_pieces(now));
}

/// A relay tests only a size above its limit, so that is lowered by a byte for the moment.
void Paths::test_present_size(Instant now) {
  const std::uint16_t bytes = size_limit_.bytes();
  send(*primary_, up::size_test(bytes - 1, bytes), now);
  send(*primary_, up::Shrink{bytes}, now);
}

void Paths::take_filler(std::size_t size) {
  if (size_limit_.take_filler(size)) ask_everywhere();
}

void Paths::ask_everywhere() {
  for (const auto& path : paths_) path->asked_where_at = kLongAgo;
  wake();
}

Instant Paths::keepalive_after(Instant last) const {
  return std::min(last + kKeepaliveGap, last < early_keepalive_ ? early_keepalive_ : kNever);
}

Instant Paths::where_due(const Path& path) const {
  const bool is_lost = searching_ || (is_route_stale() && &path == primary_);
  return is_lost ? path.asked_where_at + kSearchGap : keepalive_after(path.asked_where_at);
}

Instant Paths::probe_due(const Path& path, Instant now) const {
  if (frame_epoch_ == Epoch{}) return kNever;
  if (path.suspect && path.rtt.count() > 0) {
    return path.probed_at +
           std::clamp((path.probed_at - path.suspected_at) / kSuspectBackoff, kProbeGap, kSuspectProbeGapMax);
  }
  if (is_surveying(now) && primary_ != nullptr) {
    const auto rival = [this](const auto& other) { return might_beat_primary(*other); };
    if (&path == primary_ ? std::ranges::any_of(paths_, rival) : might_beat_primary(path)) {
      return path.probed_at + kProbeGap;
    }
  }
  if (&path == primary_) return keepalive_after(path.probed_at);
  if (primary_ == nullptr || path.link.via() > primary_->link.via()) return kNever;
  const bool passed_over =
      is_direct(path) || (!entries_.empty() && path.link.rtt() + kNearerEntry < primary_->link.rtt());
  return passed_over ? path.probed_at + kPassedOverProbeGap : kNever;
}

bool Paths::take_welcome(Path& path, ByteView datagram, Instant arrived) {
  const Link::Welcomed welcomed = path.link.take_welcome(datagram, arrived);
  if (welcomed == Link::Welcomed::kNo) return false;
  if (welcomed == Link::Welcomed::kOpened && is_direct(path)) path.rtt.add(path.link.rtt());
  path.asked_where_at = kLongAgo;
  wake();
  return true;
}

void Paths::take_admission(Path& path, Instant arrived) {
  if (path.link.bound_rtt(arrived) && is_direct(path)) path.rtt.add(path.link.rtt());
}

/// An address that has been replaced is kept while there is room: the new one may not work from here. Other
/// relays are taken only to make up for one that is dead or leaving, since the backend chose those of the
/// ticket.
void Paths::learn_entries(const Path& from, std::span<const down::SeatAddress> offered) {
  if (std::ranges::count(entries_, from.relay, &down::SeatAddress::relay) == 0) return;
  const auto is_dead = [this](const down::SeatAddress& entry) {
    bool dead = false;
    for (const auto& path : paths_) {
      if (path->link.address() != entry.address) continue;
      if (!path->link.is_dead()) return false;
      dead = true;
    }
    return dead;
  };
  const auto names = [](const auto& list, RelayId relay) {
    return std::ranges::count(list, relay, &down::SeatAddress::relay) != 0;
  };
  const bool is_short =
      entries_.size() < 2 || !names(offered, from.relay) || std::ranges::any_of(entries_, is_dead);
  for (const down::SeatAddress& entry : offered) {
    // Whatever its id: a joined relay gets a new one at each start, and keeps only a few of our links.
    const bool is_known = std::ranges::count(entries_, entry.address, &down::SeatAddress::address) != 0;
    if (is_known || (!is_short && !names(entries_, entry.relay))) continue;
    if (entries_.size() >= kEntriesMax) {
      const auto dead = std::ranges::find_if(entries_, is_dead);
      if (dead == entries_.end()) return;
      entries_.erase(dead);
    }
    entries_.push_back(entry);
    route_.seats = ways_in(route_.authority);
    wake();
  }
}

/// Entry relays stand for the seats. Any other way in that such a ticket names is used while it leads.
std::vector<down::SeatAddress> Paths::ways_in(RelayId authority) const {
  std::vector<down::SeatAddress> ways = entries_;
  for (const TicketRelay& way : ticket_.relays) {
    if (!way.is_entry() && way.relay == authority) ways.insert(ways.begin(), {way.relay, way.address});
  }
  return ways;
}

void Paths::take_route(Path& from, down::Route route, Instant arrived) {
  if (!entries_.empty()) {
    if (route.authority == kNoRelay && route.epoch == Epoch{}) {
      learn_entries(from, route.seats);
      const bool shunned = std::ranges::count(route.seats, from.relay, &down::SeatAddress::relay) == 0;
      if (std::exchange(from.shunned, shunned) != shunned) wake();
    }
    route.seats = ways_in(route.authority);
  }
  // A relay in the midst of an election knows nothing that helps, and its epoch may never get an authority.
  if (route.authority == kNoRelay || route.seats.empty()) return;
  if (route.epoch > from.epoch) wake();
  from.epoch = std::max(from.epoch, route.epoch);
  if (std::tie(route.epoch, route.revision) <= std::tie(route_.epoch, route_.revision)) return;
  routed_at_ = arrived;
  const bool is_first = route_.epoch == Epoch{};
  const RelayId before = std::exchange(route_, std::move(route)).authority;
  wake();
  // A relay that restarted and took a new seat looks the same in a Route, but has forgotten its links.
  for (const auto& path : paths_) {
    if (!is_first && path.get() != &from) path->asked_where_at = kLongAgo;
  }
  // All the players of a lost relay ask at once. After equal waits they would come back together ever after.
  const auto lot = static_cast<std::uint64_t>(context_.hello.connection) % kKeepaliveSpread.count();
  if (!is_first) early_keepalive_ = arrived + kKeepaliveGap - Duration{lot};
  if (route_.authority == before) return;

  authority_changed_at_ = arrived;
  held_until_ = kLongAgo;
  if (frame_epoch_ != Epoch{}) survey_at_ = arrived + kSurveyDelay;
  for (const auto& path : paths_) {
    path->rtt = {};
    if (path->relay != before) path->suspect = false;
    if (is_direct(*path) && path->link.is_open()) path->rtt.add(path->link.rtt());
    // It has yet to be elected, to hear from us and to commit.
    if (is_direct(*path)) path->frame_at = arrived + 3 * path->link.rtt() / 2 + kElectionTime;
  }
}

/// A candidate names itself before it has won. If the old authority goes on, any relay may correct that.
void Paths::doubt_route(Instant arrived) {
  if (arrived < routed_at_ + kCandidacy) return;
  route_.epoch = frame_epoch_;
  route_.revision = 0;
  ask_everywhere();
}

void Paths::take_echo(Path& path, const down::Echo& echo, Instant arrived) {
  const Duration rtt = std::chrono::microseconds{token_of(arrived) - (echo.token & ~kSentInTrouble)};
  if (rtt > kKeepaliveGap || arrived - rtt < authority_changed_at_) return;
  if ((echo.token & kSentInTrouble) == 0 && !is_behind(path)) path.rtt.add(rtt);
  path.suspect = false;
  choose_primary(arrived);
}

void Paths::take_challenge(Path& path, const down::Challenge& challenge) {
  path.challenge = challenge.token;
  wake();
}

void Paths::take_frame(Path& path, Epoch epoch, Instant arrived) {
  if (epoch < frame_epoch_) return;
  path.epoch = std::max(path.epoch, epoch);
  if (epoch < route_.epoch && epoch == frame_epoch_) doubt_route(arrived);
  path.frame_at = std::max(path.frame_at, arrived);
  if (epoch > frame_epoch_) {
    if (frame_epoch_ == Epoch{}) survey_at_ = arrived + kSurveyDelay;
    frame_epoch_ = epoch;
    // The silence before this frame was the match's, and no fault of a path.
    for (const auto& other : paths_) other->suspect = other->suspect && !is_direct(*other);
    if (primary_ != nullptr) primary_->frame_at = std::max(primary_->frame_at, arrived);
    wake();
  } else if (context_.network.interface_count() > 1) {
    for (const auto& other : paths_) {
      if (other->suspect && is_direct(*other) && other->link.via() != path.link.via()) {
        blame(other->link.via(), arrived);
      }
    }
  } else {
    take_piece(path, arrived);
  }
  if (std::exchange(path.suspect, false)) wake();
}

bool Paths::take_hold(Path& path, Epoch epoch, Instant arrived) {
  if (epoch < std::max(route_.epoch, frame_epoch_)) return false;
  held_until_ = arrived + down::Hold::kLasts;
  size_limit_.take_frame();  // No frame is missing for its size.
  take_piece(path, arrived);
  return true;
}

void Paths::take_piece(Path& path, Instant arrived) {
  path.frame_at = std::max(path.frame_at, arrived);
  added_patience_ = std::max(added_patience_ - kPatiencePerFrame, Duration{});
  if (!path.suspect || context_.network.interface_count() > 1) return;
  const Duration enough = 2 * std::max(added_patience(arrived), arrived - path.suspected_at);
  added_patience_ = std::clamp(enough, kAddedPatienceMin, kAddedPatienceMax);
  misjudged_at_ = arrived;
  path.suspect = false;
  wake();
}

Duration Paths::added_patience(Instant now) const {
  return added_patience_ /
         (1 << std::clamp<std::int64_t>((now - misjudged_at_) / kAddedPatienceHalfLife, 0, 30));
}

}  // namespace tw::client
