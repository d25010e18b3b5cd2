#include "session/world_feed.h"

#include "protocol/delta.h"
#include "state/state_hash.h"

namespace tw {
namespace {

/// Steps grow until a frame is acknowledged, and views do not. So past these sizes a frame has views again.
constexpr std::size_t kStepBytesMax = 4 * kDatagramBytesMax;
constexpr std::size_t kStepBytesOnFullPathMax = kDatagramBytesMax - 100;
/// But a client that begins is up to so many round trips behind with nothing lost. Those steps may be as
/// large as a view.
constexpr std::int64_t kRoundTripsToBegin = 3;
/// While frames are arriving, most repeat a tick only until it has gone so often. After a longer run of
/// losses the client waits for a full one, which has all that is not acknowledged.
constexpr std::int64_t kUsualCopies = 3;
constexpr unsigned kFramesPerFullOne = 4;
/// Until then a client plays the match from its setup, if that saves bytes.
constexpr Tick kYoungUntil{600};
constexpr std::size_t kPackedStatesMax = 2;
/// Beside a frame of one tick: about 1 Mbit/s at 60 Hz.
constexpr std::size_t kPartBytesMax = 2000;
/// Where frames are fewer and the path is not full, a burst stands for up to so many ticks.
constexpr std::uint8_t kTicksPerBurstMax = 4;
/// A path with no room to spare gets one byte of a parcel for so many of frames.
constexpr std::size_t kFrameBytesPerCredit = 4;
/// But four times what recent_ticks_kept() counts on, at least. Coding, headers and loss take about half, and
/// a state must not be too old once it has come.
constexpr std::size_t kCreditPerTickMin = 256;
/// The controller may take the loss that parts cause for the path's own. So they may add only this to what it
/// loses without them.
constexpr float kLossAddedMax = 0.1F;
constexpr Duration kQueueOfFullPath = 25ms;
/// After so many frames, the loss that is known is of none before them.
constexpr unsigned kFramesToJudgeLoss = 32;

}  // namespace

WorldFeed::WorldFeed(const Referee& referee, const GameSetup& setup, FrameBodies& bodies,
                     FrameStreams& streams)
    : referee_(referee),
      bodies_(bodies),
      streams_(streams),
      setup_(encode(setup)),
      followers_(referee.ledger().players().size()) {}

WorldFeed::Follower& WorldFeed::follower(PlayerIndex player) {
  const ConnectionId present = referee_.ledger().players()[player].connection;
  if (followers_[player].connection != present) followers_[player] = {present};
  return followers_[player];
}

/// A client reports only while it is not in step. If this report is stale, what it leads to brings another.
void WorldFeed::take(PlayerIndex player, const up::World& report) {
  Follower& client = follower(player);
  client.wants_parcels = report.wants_parcels;
  client.trusts_init = report.trusts_init;
  // It repeats itself until the first steps reach it.
  if (client.acknowledged || client.held != report.held) client.under_way.clear();
  client.acknowledged.reset();
  if (std::exchange(client.held, report.held) != report.held) client.rounds.reset();
  if (client.rounds && report.progress) client.rounds->take(*report.progress);
}

void WorldFeed::take_acknowledgement(Follower& client, FrameNumber frame) const {
  std::erase_if(client.under_way, [&](const Stepped& stepped) {
    if (stepped.frame == frame) {
      client.acknowledged = stepped;
      client.held = std::max(*client.held, stepped.confirmed);
    }
    return stepped.frame <= frame || bodies_.number() - stepped.frame > down::Steps::kCountMax;
  });
}

std::int64_t WorldFeed::round_trip_ticks(PlayerIndex player) const {
  return referee_.clock().ticks_in(streams_.controller(player).base_round_trip());
}

bool WorldFeed::all_arrive(PlayerIndex player) const {
  const std::vector<Stepped>& sent = followers_[player].under_way;
  return streams_.controller(player).loss() == 0 &&
         (std::ssize(sent) < kUsualCopies ||
          sent.end()[-kUsualCopies].head - sent.front().head < round_trip_ticks(player));
}

std::optional<WorldFeed::Stepped> WorldFeed::frame_to_follow(PlayerIndex player) {
  Follower& client = follower(player);
  if (!all_arrive(player) || std::ssize(client.under_way) < kUsualCopies ||
      ++client.turn % kFramesPerFullOne == 0)
    return std::nullopt;
  return client.under_way.end()[-kUsualCopies];
}

std::size_t WorldFeed::step_bytes_max(PlayerIndex player, const FrameBodies::Shape& shape,
                                      std::int64_t count) const {
  if (shape.one_path) return kStepBytesOnFullPathMax;
  return all_arrive(player) && count <= kRoundTripsToBegin * round_trip_ticks(player)
             ? std::size_t{TW_VIEW_BYTES_MAX}
             : kStepBytesMax;
}

[[gnu::noinline]] std::optional<ByteView> WorldFeed::body(PlayerIndex player,
                                                          const FrameBodies::Shape& shape) {
  drop_unused_states();
  Follower& client = follower(player);
  client.is_in_step = false;
  if (!client.held || shape.settled || bodies_.is_final()) return std::nullopt;
  take_acknowledgement(client, streams_.acknowledged(player));
  Tick known = *client.held;
  const std::optional<Stepped> unproven = frame_to_follow(player);
  if (const std::optional<Stepped>& last = unproven ? unproven : client.acknowledged)
    known = std::max(known, ticks().unchanged_through(last->head, last->revision));
  const Tick head = bodies_.head_of(shape);
  const std::optional<ByteView> steps = ticks().between(known, head);
  if (!steps || head - known > down::Steps::kCountMax ||
      steps->size() > step_bytes_max(player, shape, head - known))
    return std::nullopt;

  std::optional<down::FrameBody> body = bodies_.without_views(player, shape);
  if (!body) return std::nullopt;
  if (const std::pair frame{bodies_.number(), head}; std::exchange(checked_, frame) != frame) {
    check_ = hash_of_frame(referee_.states().hash(head), bodies_.head_view(player, bodies_.number()),
                           bodies_.confirmed_view(player));
  }
  body->head_delta =
      steps_(down::Steps{static_cast<std::uint32_t>(head - known), check_, *steps,
                         static_cast<std::uint32_t>(unproven ? shape.number - unproven->own_number : 0)});
  body->reference_age = down::FrameBody::kStepped;
  client.under_way.push_back({bodies_.number(), shape.number, head, bodies_.confirmed(), ticks().revision()});
  client.is_in_step = true;
  client.rounds.reset();
  return client.body(static_cast<std::uint8_t>(down::Message{down::Frame{}}.index()), *body);
}

/// With `frame_bytes` 0, those that a full path is owed go in place of the frame.
std::size_t WorldFeed::send_parts(PlayerIndex player, const FrameBodies::Shape& shape,
                                  std::size_t frame_bytes, const Send& send, Instant now) {
  Follower& client = follower(player);
  if (client.is_in_step || !client.wants_parcels || shape.settled || bodies_.is_final()) return 0;
  const std::optional<ByteView> contents = parcel_for(client);
  if (!contents) return 0;
  const bool is_alone = frame_bytes == 0;
  const std::size_t earned =
      is_alone ? 0 : std::max(frame_bytes / kFrameBytesPerCredit, shape.stride * kCreditPerTickMin);
  const std::size_t burst_max =
      kPartBytesMax * (shape.one_path ? 1 : std::min(shape.stride, kTicksPerBurstMax));
  client.credit = std::min(client.credit + earned, burst_max);
  const congestion::Controller& path = streams_.controller(player);
  const bool is_full = path.rate_limit() > 0 || path.queue_delay() > kQueueOfFullPath;
  if (is_full) {
    client.own_loss = 0;
    client.frugal_frames = 0;
  }
  // Where frames are few for another reason, there is none to spare.
  const bool spends_credit = is_alone == (is_full || shape.stride == 1);
  if (!is_alone && ++client.frugal_frames > kFramesToJudgeLoss)
    client.own_loss += (path.loss() - client.own_loss) / kFramesToJudgeLoss;
  // A third of the window is left for frames.
  const auto has_room = [&] {
    return !shape.one_path && !path.is_worsening() && path.loss() < client.own_loss + kLossAddedMax &&
           path.in_flight() + kDatagramBytesMax <= std::size_t{path.window()} / 3 * 2;
  };
  std::size_t sent = 0;
  while (sent < burst_max &&
         ((spends_credit && client.credit >= kDatagramBytesMax) || (!is_alone && has_room()))) {
    const std::optional<ParcelRounds::Units> units =
        client.rounds->next(bodies_.number(), streams_.acknowledged(player));
    if (!units) break;
    const ByteView rest = contents->subspan(std::size_t{units->first} * WorldParcel::kUnitBytes);
    const std::size_t bytes =
        send({client.rounds->parcel(), units->first,
              rest.first(std::min(rest.size(), std::size_t{units->count} * WorldParcel::kUnitBytes))});
    streams_.sent_apart(player, bytes, now);
    if (!is_alone && !(spends_credit && client.credit >= bytes)) client.frugal_frames = 0;
    client.credit -= std::min(client.credit, bytes);
    sent += bytes;
  }
  return sent;
}

std::optional<ByteView> WorldFeed::parcel_for(Follower& client) {
  if (const std::optional<ByteView> begun =
          client.rounds ? contents_of(client.rounds->parcel()) : std::nullopt)
    return begun;
  client.rounds.reset();
  const std::optional<WorldParcel> parcel = next_parcel(client);
  if (!parcel) return std::nullopt;
  client.rounds.emplace(*parcel);
  // It will replace whatever the client has past its confirmed tick.
  client.acknowledged.reset();
  client.under_way.clear();
  return contents_of(*parcel);
}

std::optional<WorldParcel> WorldFeed::next_parcel(const Follower& client) {
  const Tick confirmed = bodies_.confirmed();
  if (client.held >= confirmed) return std::nullopt;
  const std::optional<ByteView> missed = ticks().between(client.held.value_or(Tick{}), confirmed);
  if (!missed || missed->size() > WorldParcel::kBytesMax) return recent_state();
  if (client.held)
    return {{client.held, confirmed, referee_.states().hash(confirmed),
             static_cast<std::uint32_t>(missed->size())}};
  if (client.trusts_init && confirmed < kYoungUntil &&
      setup_.size() + missed->size() < referee_.game().table().state_bytes)
    return {{.bytes = static_cast<std::uint32_t>(setup_.size())}};
  return recent_state();
}

std::optional<ByteView> WorldFeed::contents_of(const WorldParcel& parcel) const {
  if (parcel.after) return ticks().between(*parcel.after, parcel.through);
  if (parcel.through == Tick{}) return setup_;
  const auto found = std::ranges::find(states_, parcel, &Packed::parcel);
  return found != states_.end() ? std::optional<ByteView>(found->bytes) : std::nullopt;
}

/// However often clients ask, at most one is packed in a second.
bool WorldFeed::is_recent(const Packed& state) const {
  return bodies_.confirmed() - state.parcel.through < referee_.game().table().tick_rate;
}

std::optional<WorldParcel> WorldFeed::recent_state() {
  if (!states_.empty() && (states_.size() == kPackedStatesMax || is_recent(states_.back())))
    return states_.back().parcel;
  const Tick tick = bodies_.confirmed();
  std::optional<ByteView> contents = ticks().alone(tick);
  if (!contents || referee_.states().is_delayed()) return std::nullopt;
  const std::optional<ByteView> state = referee_.states().state(tick);
  if (!state) return std::nullopt;
  const Bytes zeros(padded_view_bytes(state->size()));
  Bytes padded = zeros;
  copy_bytes(*state, padded.data());
  Bytes scratch;
  ByteView delta = write_delta(zeros, padded, scratch);
  Bytes bytes = encode(Rest{*contents}, Rest{delta});
  const WorldParcel parcel{std::nullopt, tick, referee_.states().hash(tick),
                           static_cast<std::uint32_t>(bytes.size())};
  states_.push_back({parcel, std::move(bytes)});
  return parcel;
}

void WorldFeed::drop_unused_states() {
  std::erase_if(states_, [&](const Packed& state) {
    const auto fetches = [&](const Follower& client) {
      return client.rounds && client.rounds->parcel() == state.parcel;
    };
    return !ticks().between(state.parcel.through, bodies_.confirmed()) ||
           (!is_recent(state) && std::ranges::none_of(followers_, fetches));
  });
}

}  // namespace tw
