#include "spectate/service.h"

#include "mesh/scatter.h"

namespace tw::spectate {
namespace {

using Status = down::Programme::Status;

constexpr Duration kSliceMax = 200us;
/// A step is what runs between two looks at the clock.
constexpr std::uint64_t kDatagramsPerStep = 16;
constexpr int kSpectatorsPerStepMax = 64;
constexpr int kCallsPerStep = 4;

/// A smaller jump is less than the window, by which scenes trail the players anyway.
constexpr Duration kClockStepMax = 100ms;

constexpr Duration kSilenceMax = 2s;
/// Each relay that a spectator names is asked for a while, so it may name some only this often.
constexpr Duration kNamingPeriod = 500ms;
constexpr Duration kProgrammePeriod = 2s;
/// Two of these fit the time for which an address that is replaced must go on working.
constexpr Duration kOfferPeriod = 4s;
/// A spectator who has taken no scene for this long gets one only each kWatchPeriod.
constexpr Duration kSlowAfter = 1s;
/// A full path may not buffer a whole scene's events, so they go in two halves.
constexpr Duration kSecondTurnAfter = 15ms;
constexpr Duration kQuietBeforeScene = 70ms;
/// The repeats of a large scene must add up before it is replaced.
constexpr Duration kSceneWaitForEventsMax = 2 * watch::kWatchPeriod;

/// Rounds that take longer than this give under ten scenes a second.
constexpr Duration kRoundMax = 100ms;
/// A link that seems to leave fewer bytes a second than this may only have a delay that wanders, and then
/// every relay's seems so. Whoever was shed would find no better one, and would cost a whole view at each.
/// So it keeps as many as can get a scene each second, and a few in any case, while rounds are not too slow.
constexpr double kLinkRoomLow = 32'000;
constexpr double kKeptOnLowLinkMin = 16;
constexpr Duration kRoundOnLowLinkMax = 2s;
constexpr double kSceneBytesSmoothing = 16;
constexpr Duration kReviewPeriod = 500ms;
constexpr std::uint32_t kShedOneIn = 4;
/// A crowd that was shed must have time to settle elsewhere. A few were shed for a dip of the link instead,
/// which may have struck every relay, and then they need one back soon.
constexpr Duration kFullForEachShed = 20ms;
constexpr Duration kFullMin = 1s;
constexpr Duration kFullMax = 5s;

/// The spectators' large scenes and streams of events share this.
constexpr std::size_t kBacklogBytesMax = 64 << 20;
/// For a large scene's fields, and its last event.
constexpr std::size_t kSparePieces = 2;

constexpr Duration kStarvedMax = 1200ms;
/// It may only have been loss, so the full size is tried again.
constexpr Duration kSmallerFor = 60s;

/// A spectator cannot ask for smaller datagrams. One that is heard, but gets nothing, is sent each size in
/// turn.
void fit_size(Link& link, Spectator& spectator, Instant now) {
  const bool starved = spectator.starved_since < now - kStarvedMax;
  if (!starved && (spectator.size_step == 0 || now < spectator.resized_at + kSmallerFor)) return;
  spectator.size_step =
      static_cast<std::uint8_t>(starved ? (spectator.size_step + 1U) % up::kDatagramSteps.size() : 0);
  spectator.resized_at = now;
  spectator.starved_since = kNever;
  link.datagram_bytes_max = up::kDatagramSteps[spectator.size_step];
}

}  // namespace

void Service::receive(ByteView datagram, const Address& from, Instant arrival) {
  idle_ = false;
  links_.put(datagram, from, arrival);
}

void Service::receive(Peer from, ByteView letter) {
  idle_ = false;
  if (!mail_.put(from, letter)) ++figures_.dropped;
}

void Service::hear_homes(const MatchId& match, std::span<const RelayId> seats, const down::Closed* closed) {
  for (auto entry = feeds_.lower_bound({match}); entry != feeds_.end() && entry->first.match == match;
       ++entry) {
    entry->second.intake.learn(seats, false, steady_);
    entry->second.hear_homes(closed != nullptr ? std::optional(*closed) : std::nullopt, steady_);
  }
}

/// A clock that jumps must not shorten a delay, so time passes only while the thread is seen to run.
Instant Service::steady(Instant reading) {
  const Duration step = reading - std::exchange(last_reading_, reading);
  return steady_ += step < kClockStepMax ? step : Duration{};
}

Service::Worked Service::run(const Turn& turn) {
  const Instant start = host_.now();
  allowance_.refill(turn.slept, turn.player_bytes, turn.link_room, start);
  steady(start);
  if (turn.link_room < kLinkRoomLow && !allowance_.has_bytes()) {
    link_low_at_ = steady_;
    kept_on_low_link_ = static_cast<std::size_t>(std::max(turn.link_room / scene_bytes_, kKeptOnLowLinkMin));
  }
  if (steady_ - reviewed_ >= kReviewPeriod) review(steady_);

  const Instant deadline = std::min(turn.deadline, start + kSliceMax);
  Instant now = start;
  bool more = allowance_.has_time();
  for (; more && now < deadline; now = host_.now()) {
    const std::uint64_t sent = links_.links.datagrams_sent();
    more = step(steady(now), deadline);
    if (links_.links.datagrams_sent() != sent) host_.flush();
  }
  links_.links.use_secrets(host_.view().mesh->secret, host_.view().mesh->other_secret);
  // While datagrams wait, a link's silence may be ours.
  if (!links_.has_calls()) links_.sweep(now);

  allowance_.spend(now - start);
  busy_ += now - start;
  figures_.showings = feeds_.size();
  figures_.spool_bytes = supplier_.bytes();
  figures_.spools_owed = supplier_.owed();
  figures_.datagrams_out = links_.links.datagrams_sent();
  figures_.bytes_out = links_.links.bytes_sent();
  figures_.busy_us = static_cast<std::uint64_t>(to_us(busy_));
  idle_ = feeds_.empty() && rounds_.empty() && supplier_.empty() && links_.empty() && mail_.empty();
  return {now - start, more && allowance_.has_time()};
}

bool Service::step(Instant now, Instant deadline) {
  bool worked = !mail_.empty() || links_.has_calls();
  if (!mail_.empty()) read_letter(now);
  for (int calls = 0; calls < kCallsPerStep && links_.has_calls(); ++calls) {
    const std::optional<SpectatorLinks::Call> call = links_.take_call();
    if (!call) continue;
    if (const auto* const watch = std::get_if<watch::Watch>(&call->message)) answer(call->link, *watch, now);
    if (const auto* const receipt = std::get_if<up::Receipt>(&call->message))
      take_receipt(call->link, *receipt, now);
    if (std::holds_alternative<watch::SizeTest>(call->message)) answer_size_test(call->link);
  }
  worked |= links_.greet(is_admitting(now));
  worked |= supplier_.step(now);
  worked |= rota_.step(feeds_, now, [&](const Showing& showing, Broadcast& feed) {
    return tend(showing, feed, now, deadline);
  });
  return go_round(now) || stream_between_rounds(now) || worked;
}

void Service::read_letter(Instant now) {
  const Mail::Delivery delivery = mail_.take();
  const std::optional<Letter> letter = decode<Letter>(delivery.letter);
  if (!letter) return void(++figures_.dropped);
  const auto feed = feeds_.find(letter->showing);
  std::visit(
      Overloaded{[&](const Want& want) { supplier_.hear(delivery.from, letter->showing, want, now); },
                 [&](const Fetch& fetch) { supplier_.hear(delivery.from, letter->showing, fetch, now); },
                 [&](const auto& answer) {
                   if (feed != feeds_.end()) feed->second.intake.hear(delivery.from.relay, answer, now);
                 }},
      letter->body);
}

void Service::answer(Link& link, const watch::Watch& watch, Instant now) {
  // All that decides what a spectator sees comes from its Hello, which the ticket's key vouches for.
  const auto grant = watch::Grant::of(link.hello.connection);
  const Showing showing{link.hello.match, grant.delay_s};
  if (host_.draining() || now >= link.offered_at + kOfferPeriod) offer_relays(link, now);
  Stand* const stand = admit(showing, {grant.audience.scope, grant.audience.index}, now);
  if (stand == nullptr || (!stand->spectators.contains(link.handle) && !is_admitting(now)))
    return tell(link, down::Programme{Status::kElsewhere});

  const auto [entry, fresh] = stand->spectators.try_emplace(link.handle);
  figures_.spectators += fresh ? 1 : 0;
  Spectator& spectator = entry->second;
  if (fresh || watch.scene > spectator.held) spectator.progressed = now;
  if (watch.scene > spectator.held || watch.next_event > spectator.next_event) {
    spectator.starved_since = kNever;
    spectator.owes_large = false;
  }
  fit_size(link, spectator, now);
  spectator.pass = link.hello.connection;
  spectator.held = watch.scene;
  spectator.next_event = watch.next_event;
  spectator.has_final = watch.has_final;
  spectator.heard = now;

  Broadcast& feed = feeds_.at(showing);
  if (!watch.sources.empty() && now - spectator.named_at >= kNamingPeriod) {
    spectator.named_at = now;
    feed.intake.learn(watch.sources, true, now);
  }
  if (const down::Closed* const end = feed.end_for(*stand, spectator, now))
    return tell_end(link, *end, spectator, stand->channel && stand->channel->is_final());
  const bool flowing = watch.sources.empty() && spectator.progressed == now;
  if (flowing && now - spectator.told_at < kProgrammePeriod) return;
  spectator.told_at = now;
  if (feed.intake.outlook(now).barred) links_.turn_away(link);
  tell(link, feed.programme(*stand, now));
}

Stand* Service::stand_of(const Link& link) {
  const auto grant = watch::Grant::of(link.hello.connection);
  const auto feed = feeds_.find({link.hello.match, grant.delay_s});
  if (feed == feeds_.end()) return nullptr;
  const auto stand = feed->second.stands.find({grant.audience.scope, grant.audience.index});
  return stand != feed->second.stands.end() && stand->second.spectators.contains(link.handle) ? &stand->second
                                                                                              : nullptr;
}

void Service::answer_size_test(Link& link) {
  constexpr std::size_t kPaddingBytes = watch::SizeTest::kBytes - DownHeader::datagram_bytes(1);
  tell(link, down::Filler{ByteView{down::kPadding}.first(kPaddingBytes)});
  tell(link, down::Filler{});
}

void Service::take_receipt(const Link& link, const up::Receipt& receipt, Instant now) {
  Stand* const stand = stand_of(link);
  if (stand == nullptr) return;
  Spectator& spectator = stand->spectators.at(link.handle);
  if (!std::exchange(spectator.sends_receipts, true)) spectator.backlog = {};
  if (spectator.stream) spectator.stream->take(receipt, now);
}

/// The relays of a ticket may all be replaced, or move, while it is in use.
void Service::offer_relays(Link& link, Instant now) {
  link.offered_at = now;
  const MeshView& view = host_.view();
  down::Route offer{.authority = kNoRelay};
  const auto add = [&](const Relay& relay) {
    if (!relay.is_private)
      offer.seats.push_back({relay.id, relay.address.plus_ports(relay.port_for(link.hello.match))});
  };
  add(view.me());
  const std::vector<Relay>& relays = view.mesh->relays;
  const std::uint64_t first = scatter(link.handle, link.sealed) % relays.size();
  for (std::size_t step = 0; step < relays.size() && offer.seats.size() < 3; ++step) {
    const Relay& relay = relays[(first + step) % relays.size()];
    if (relay.id != view.self && view.of(relay).well()) add(relay);
  }
  tell(link, std::move(offer).with_numbers());
}

Stand* Service::admit(const Showing& showing, Audience audience, Instant now) {
  if (host_.draining()) return nullptr;
  if (const auto feed = feeds_.find(showing); feed != feeds_.end()) {
    if (const auto stand = feed->second.stands.find(audience); stand != feed->second.stands.end())
      return &stand->second;
  }
  if (stand_count_ == kStandsMax || !is_admitting(now)) return nullptr;
  ++stand_count_;
  return &feeds_.try_emplace(showing, host_, mail_, showing).first->second.add_stand(audience);
}

void Service::tell(Link& link, const down::Message& message) {
  links_.links.send(link, encode_into(encoded_, message));
}

/// The show may have been cut short, as when the relays that kept its past were restarted. A spectator who
/// has seen some of it is first told of the gap, by a Scene that shows nothing new.
void Service::tell_end(Link& link, const down::Closed& end, const Spectator& spectator, bool shown_whole) {
  if (end.why != down::Closed::Why::kSaved) return tell(link, end);
  const std::optional<EventNumber> count = end.settlement.event_count;
  const EventNumber last = count.value_or(shown_whole ? spectator.next_event : down::EventBatch::kUnknownEnd);
  if (spectator.held != FrameNumber{} && spectator.next_event < last)
    return tell(link, down::Scene{.baseline_age = 1, .events = down::EventBatch{last, last}});
  tell(link, down::Reckoning{count});
  tell(link, end);
}

bool Service::tend(const Showing& showing, Broadcast& feed, Instant now, Instant deadline) {
  stand_count_ -= std::erase_if(feed.stands, [](const auto& entry) {
    return entry.second.spectators.empty() && !entry.second.in_round;
  });
  if (feed.stands.empty()) return false;
  feed.tend(now, deadline, allowance_.time_share());

  for (auto& [audience, stand] : feed.stands) {
    const FrameNumber scene = feed.is_live() && stand.channel ? stand.channel->shown() : FrameNumber{};
    if (stand.in_round || (scene == stand.round_scene && now - stand.round_at < watch::kWatchPeriod / 2))
      continue;
    stand.in_round = true;
    stand.round_at = now;
    stand.round_scene = scene;
    rounds_.push_back({showing, audience, now});
  }
  return true;
}

bool Service::go_round(Instant now) {
  if (rounds_.empty() || !allowance_.has_bytes()) return false;
  Round& round = rounds_.front();
  Broadcast& feed = feeds_.at(round.showing);
  Stand& stand = feed.stands.at(round.audience);
  const Links& links = links_.links;
  const std::uint64_t enough = links.datagrams_sent() + kDatagramsPerStep;

  auto entry = stand.spectators.lower_bound(round.next_handle);
  for (int seen = 0; entry != stand.spectators.end(); ++seen) {
    auto& [handle, spectator] = *entry;
    round.next_handle = handle;
    if (seen == kSpectatorsPerStepMax || links.datagrams_sent() >= enough || !allowance_.has_bytes())
      return true;
    // A closed link's handle may have gone to the holder of another ticket.
    Link* const link = links.find(handle);
    if (link == nullptr || link->hello.connection != spectator.pass ||
        link->hello.match != round.showing.match || now - spectator.heard > kSilenceMax) {
      entry = stand.spectators.erase(entry);
      --figures_.spectators;
      continue;
    }
    if (feed.is_live() && stand.channel) serve(*link, *stand.channel, spectator, now);
    ++entry;
  }
  (is_late(round, kRoundMax, now) ? served_late_ : served_in_time_) += stand.spectators.size();
  stand.in_round = false;
  rounds_.pop_front();
  return true;
}

void Service::serve(Link& link, SceneEncoder& channel, Spectator& spectator, Instant now) {
  const bool streams = spectator.sends_receipts && channel.is_far_behind(spectator.next_event);
  send_scene(link, channel, spectator, streams, now);
  if (!streams || spectator.held == FrameNumber{}) return;
  // The game is given no event before its scene, so the line's buffer is left to empty for one that is stuck.
  const bool is_stuck = now - spectator.progressed >= kSlowAfter && spectator.held < channel.shown();
  if (!is_stuck || !spectator.stream || !spectator.stream->is_path_full(now) ||
      now + kQuietBeforeScene <
          std::max(spectator.sent_at + watch::kWatchPeriod, spectator.stream->states_at())) {
    stream_events(link, channel, spectator, now);
    if (spectator.stream->is_path_full(now) && second_turns_.size() < figures_.spectators)
      second_turns_.emplace_back(now + kSecondTurnAfter, link.handle);
  }
}

bool Service::stream_between_rounds(Instant now) {
  if (second_turns_.empty() || now < second_turns_.front().first || !allowance_.has_bytes()) return false;
  Link* const link = links_.links.find(second_turns_.front().second);
  second_turns_.pop_front();
  Stand* const stand = link != nullptr ? stand_of(*link) : nullptr;
  if (stand == nullptr || !stand->channel) return true;
  if (Spectator& spectator = stand->spectators.at(link->handle); spectator.stream)
    stream_events(*link, *stand->channel, spectator, now);
  return true;
}

void Service::send_scene(Link& link, SceneEncoder& channel, Spectator& spectator, bool streams, Instant now) {
  const FrameNumber scene = channel.shown();
  const EventNumber next_event = streams ? down::EventBatch::kUnknownEnd : spectator.next_event;
  const bool lacks = scene > spectator.held ||
                     (scene == spectator.held &&
                      (next_event < channel.events_end() || (channel.is_final() && !spectator.has_final)));
  const bool alone = !channel.has_baseline(spectator.held);
  const bool repeats = alone && spectator.owes_large && scene > spectator.held;
  EventStream* const stream = streams ? spectator.stream.get() : nullptr;
  if (stream != nullptr && now < stream->states_at()) return;
  const bool yields = stream != nullptr && spectator.was_sent_large && stream->is_path_full(now);
  const bool eager = !repeats && !yields && scene > spectator.sent && now - spectator.progressed < kSlowAfter;
  if (!lacks || (!eager && now - spectator.sent_at < watch::kWatchPeriod)) return;
  const ByteView message = repeats ? channel.repeat_for(spectator.held, next_event, now, figures_)
                           : spectator.sends_receipts
                               ? channel.scene_for(spectator.held, next_event, figures_)
                               : next_scene(link, channel, spectator, now);
  if (message.empty()) return;
  spectator.was_sent_large = message.size() > DownHeader::kPayloadBytesMax;
  spectator.owes_large = alone && spectator.was_sent_large;
  show(link, message);
  if (stream != nullptr)
    stream->sent_state(DownHeader::datagram_bytes(message.size()), kSceneWaitForEventsMax, now);
  if (DownHeader::datagram_bytes(message.size()) > up::kDatagramSteps.back())
    spectator.starved_since = std::min(spectator.starved_since, now);
  spectator.sent = scene;
  spectator.sent_at = now;
}

void Service::stream_events(Link& link, const SceneEncoder& channel, Spectator& spectator, Instant now) {
  // The steady clocks of relays that started together read alike, and would give the same serials.
  if (!spectator.stream) spectator.stream = std::make_unique<EventStream>(host_.now());
  const std::size_t room =
      std::min<std::size_t>(EventStream::kKeptBytesMax, kBacklogBytesMax / figures_.spectators);
  const auto send = [&](down::EventRun run) {
    const ByteView message = encode_into(encoded_, down::Message{std::move(run)});
    show(link, message);
    return DownHeader::datagram_bytes(message.size()) + kPacketHeaderBytes;
  };
  spectator.stream->send(channel.events_for(spectator.next_event, room), send, now);
}

/// First sends the large scene again, if that is due.
ByteView Service::next_scene(Link& link, SceneEncoder& channel, Spectator& spectator, Instant now) {
  const FrameNumber held = spectator.held;
  const EventNumber next_event = spectator.next_event;
  Backlog& backlog = spectator.backlog;
  if (const ByteView again = backlog.due(held, next_event, channel.shown(), now); !again.empty())
    show(link, again);
  if (!channel.is_far_behind(next_event)) return channel.scene_for(held, next_event, figures_);
  // A client that holds no scene may not know yet how to read one, and would ignore a large one's repeats.
  if (held == FrameNumber{} || backlog.is_trusted())
    return channel.scene_for(held, channel.events_end(), figures_);
  if (backlog.is_on_its_way()) return channel.scene_for(held, next_event, figures_);
  const std::size_t room =
      std::min({LargeBatches::kMessageBytesMax, kBacklogBytesMax / figures_.spectators,
                (Piece::kCountMax - kSparePieces) *
                    (link.datagram_bytes_max - DownHeader::datagram_bytes(Piece::kOverheadBytes))});
  return channel.large_scene_for(held, next_event, backlog, room, now, figures_);
}

void Service::show(Link& link, ByteView scene) {
  links_.links.send(link, scene);
  const std::size_t bytes = DownHeader::datagram_bytes(scene.size());
  allowance_.spend(bytes);
  scene_bytes_ += (static_cast<double>(bytes) - scene_bytes_) / kSceneBytesSmoothing;
}

bool Service::is_late(const Round& round, Duration usual, Instant now) const {
  const bool excused = link_low_at_ >= round.queued && figures_.spectators <= kept_on_low_link_;
  return now - round.queued > (excused ? kRoundOnLowLinkMax : usual);
}

/// Sheds if most rounds are slow. Those who are shed learn of it in answer to their next Watch.
void Service::review(Instant now) {
  const bool stuck = !rounds_.empty() && is_late(rounds_.front(), kReviewPeriod, now);
  const bool slow = std::exchange(served_late_, 0) > std::exchange(served_in_time_, 0);
  reviewed_ = now;
  if (!stuck && !slow) return;
  std::size_t shed = 0;
  for (auto& [showing, feed] : feeds_) {
    for (auto& [audience, stand] : feed.stands) {
      shed += std::erase_if(stand.spectators,
                            [&](const auto& /*entry*/) { return ++shed_turn_ % kShedOneIn == 0; });
    }
  }
  figures_.spectators -= shed;
  figures_.shed += shed;
  const Duration full = std::clamp(kFullForEachShed * static_cast<Duration::rep>(shed), kFullMin, kFullMax);
  full_until_ = std::max(full_until_, now + full);
}

}  // namespace tw::spectate
