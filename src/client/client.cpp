#include "client/client.h"

#include "client/closure.h"

namespace tw::client {
namespace {

static_assert(int{TW_END_GAME_FAULT} == static_cast<int>(EndReason::kLast));

constexpr Duration kRequestGap = 100ms;
constexpr unsigned kQuickRequests = 20;
constexpr Duration kSlowRequestGap = 500ms;
/// With no word or no verdict from an authority for this long, every relay of the ticket is asked.
constexpr Duration kSearchAfter = 500ms;
constexpr Duration kUnreachableAfter = 120s;
/// A relay that says the match is gone is believed once none has said otherwise for this long.
constexpr Duration kDenialStands = 3s;
/// Each comes with a Reckoning. So many without one are no loss, but relays of a release that sends none.
constexpr unsigned kSavedWithoutReckoningMax = 32;
constexpr Duration kFinishWait = 1s;
constexpr Duration kLeaveWait = 2s;
/// A longer time between updates was the game's pause, and no silence of the match.
constexpr Duration kPause = 1s;
/// A transport may take this long to hand a datagram over. An earlier arrival is the work of a wall clock.
constexpr Duration kHandOver = 100ms;

LinkContext make_context(const Ticket& ticket, const tw_transport& transport, const Secret& seed) {
  LinkContext context{Network(transport), Random(seed), ticket.key, {ticket.match, ticket.player}};
  context.hello.connection = ConnectionId{std::max<std::uint64_t>(context.random(), 1)};
  return context;
}

std::optional<Duration> fixed_lead(const tw_client_options& options) {
  if (options.fixed_lead_us == 0) return std::nullopt;
  return std::chrono::microseconds{options.fixed_lead_us};
}

}  // namespace

Client::Client(Ticket ticket, const tw_transport& transport, const Secret& seed,
               const tw_client_options& options)
    : ticket_(std::move(ticket)),
      context_(make_context(ticket_, transport, seed)),
      paths_(context_, ticket_),
      uplink_(paths_, play_, ticket_, static_cast<tw_multipath>(options.multipath)),
      play_(ticket_, fixed_lead(options)) {}

void Client::update(Instant now) {
  if (phase_ == Phase::kClosed) return;
  if (phase_ == Phase::kJoining && understanding_.refuses()) return close(TW_CLOSE_WRONG_BUILD, now);
  forgive_pause(now);
  context_.network.read(now, [this](ByteSpan datagram, Instant arrived) { receive(datagram, arrived); });
  read_at_ = now;
  if (phase_ == Phase::kClosed) return;

  if (reckoning_ && is_exchanging() && !was_replaced()) play_.give_final_view(*reckoning_, now);
  advance_phase(now);
  if (const std::optional<tw_close_cause> cause = cause_to_close(now)) return close(*cause, now);
  paths_.set_searching(now >=
                       std::min(alive_at_, uplink_.alarmed_at()) + kSearchAfter + paths_.added_patience(now));
  paths_.update(now);
  // The result waits for this, and after a silence the uplink sends seldom.
  if (Path* const path = end_mark_link_ ? paths_.find(*end_mark_link_) : nullptr)
    path->link.send(encode(up::Message{play_.acknowledgement(now)}), now);
  end_mark_link_.reset();
  if (is_exchanging()) {
    uplink_.update(now);
    commands_.update(paths_, now);
    reports_.update(paths_, play_.epoch(), now);
    if (now >= play_.receipt_due_at()) {
      const up::Message receipt = play_.receipt(now);
      if (paths_.primary() != nullptr) paths_.primary()->link.send(encode(receipt), now);
    }
    if (prediction_ && paths_.primary() != nullptr) {
      if (const std::optional<up::World> report = prediction_->copy().report())
        paths_.primary()->link.send(encode(up::Message{*report}), now);
    }
    paths_.update(now);
  } else {
    request(now);
  }
}

void Client::forgive_pause(Instant now) {
  if (updated_at_ == kNever) {
    alive_at_ = now;
  } else if (const Duration pause = now - updated_at_ - kPause; pause > Duration{}) {
    alive_at_ = std::min(alive_at_ + pause, now);
    paths_.take_sign_of_life(now);
    if (ending_) ending_at_ = std::min(ending_at_ + pause, now);
    if (phase_ends_at_ != kNever) phase_ends_at_ += pause;
  }
  updated_at_ = now;
}

Instant Client::next_call() const {
  if (phase_ == Phase::kClosed) return kNever;
  Instant next = end_mark_link_ ? kLongAgo : paths_.next_update();
  if (phase_ == Phase::kPlaying) next = std::min(next, play_.next_tick_at());
  next =
      std::min(next, is_exchanging()
                         ? std::min({uplink_.next_update(), commands_.next_update(), play_.receipt_due_at()})
                         : request_at_);
  // Time-outs need no more precision than this.
  next = std::min(next, updated_at_ + kRequestGap);
  return updated_at_ == kNever ? Instant{} : std::max(next, updated_at_);
}

void Client::leave() {
  if (phase_ == Phase::kJoining && has_asked_) return send_leaves(Phase::kWithdrawing);
  if (phase_ == Phase::kJoining) close(TW_CLOSE_LEFT, updated_at_ == kNever ? Instant{} : updated_at_);
  if (phase_ == Phase::kPlaying) phase_ = Phase::kFinishing;
}

/// Each stage asks for about as many lines as a core can wait for at once, and follows pointers that an
/// earlier one fetched.
void Client::prefetch(std::uint32_t stage) const {
  switch (stage) {
    case 0:
      prefetch_between(this, &ticket_);
      prefetch_object(context_.network);
      return prefetch_between(&paths_, &play_);
    case 1:
      return play_.prefetch_fields();
    case 2:
      if (const Path* primary = paths_.primary()) primary->prefetch();
      return play_.prefetch_buffers();
    case 3:
      return play_.prefetch_view(0);
    case 4:
      if (const Path* primary = paths_.primary()) primary->link.prefetch_keys();
      return;
    default:
      return play_.prefetch_view(stage - 4);
  }
}

/// leave() is not told the time, and the last update may be long past. So each wait begins here.
void Client::advance_phase(Instant now) {
  if (phase_ == Phase::kFinishing) {
    phase_ends_at_ = std::min(phase_ends_at_, now + kFinishWait);
    if (awaits_verdicts() && now < phase_ends_at_) return;
    send_leaves(Phase::kLeaving);
  }
  if (phase_ == Phase::kLeaving || phase_ == Phase::kWithdrawing)
    phase_ends_at_ = std::min(phase_ends_at_, now + kLeaveWait);
}

void Client::send_leaves(Phase phase) {
  phase_ = phase;
  phase_ends_at_ = kNever;
  request_at_ = kLongAgo;
  requests_ = 0;
}

void Client::request(Instant now) {
  if (now < request_at_) return;
  request_at_ = now + (requests_ < kQuickRequests ? kRequestGap : kSlowRequestGap);
  Path* const primary = paths_.primary();
  if (primary == nullptr) return;

  // A relay that restarted or lost its seat would pass a request on to nobody, so a repeat goes to all.
  const Bytes payload = encode(phase_ == Phase::kJoining ? up::Message{up::Join{generation_}} : up::Leave{});
  for (const auto& path : paths_.all()) {
    if (path.get() == primary || requests_ > 0) path->link.send(payload, now);
  }
  ++requests_;
  has_asked_ = true;
}

std::optional<tw_close_cause> Client::cause_to_close(Instant now) const {
  if (phase_ == Phase::kWithdrawing) {
    const bool over = ending_ && ending_->why == down::Closed::Why::kSaved;
    return over || now >= phase_ends_at_ ? std::optional(TW_CLOSE_LEFT) : std::nullopt;
  }
  if (phase_ == Phase::kLeaving && now >= phase_ends_at_) return TW_CLOSE_LEFT;
  if (now >= alive_at_ + kUnreachableAfter) return TW_CLOSE_UNREACHABLE;
  if (paths_.size_limit().is_hopeless(now)) return TW_CLOSE_DATAGRAMS_TOO_LARGE;
  if (!ending_) return std::nullopt;
  if (ending_->why == down::Closed::Why::kSaved) return cause_once_saved(now);
  if (now < std::max({ending_at_, alive_at_, located_at_}) + kDenialStands) return std::nullopt;
  return cause_of(*ending_);
}

std::optional<tw_close_cause> Client::cause_once_saved(Instant now) const {
  // The account has every verdict. A frame has one only after a commit, which a saved match may never make.
  const bool has_verdicts = (reckoning_ && reckoning_->account && !was_replaced()) || !awaits_verdicts();
  if (phase_ == Phase::kJoining || (play_.has_seen_all() && has_verdicts)) return TW_CLOSE_SAVED;
  if (!reckoning_ && times_told_saved_ < kSavedWithoutReckoningMax) return std::nullopt;
  // The news may come just ahead of the last frames, unless no seat has a state to make them from.
  const bool stateless = ending_->reason == EndReason::kNondeterministic;
  const Instant owed_at = play_.confirmed() == ending_->final_tick ? kLongAgo : served_at_;
  const Instant hoped_at = stateless ? alive_at_ : std::max({ending_at_, alive_at_, owed_at});
  if (is_exchanging() && now < hoped_at + down::Closed::kLastFrameWait) return std::nullopt;
  return was_replaced() ? TW_CLOSE_REPLACED : TW_CLOSE_SAVED;
}

bool Client::awaits_verdicts() const {
  return play_.has_open_inputs() || !commands_.empty();
}

bool Client::was_replaced() const {
  return reckoning_ && reckoning_->account && reckoning_->account->generation > generation_;
}

void Client::close(tw_close_cause cause, Instant now) {
  if (cause == TW_CLOSE_SAVED && phase_ != Phase::kJoining) {
    const down::Reckoning reckoning = reckoning_.value_or(down::Reckoning{});
    play_.settle(reckoning, ending_->final_tick, now);
    if (reckoning.account) commands_.settle(*reckoning.account, now, play_.events());
    // Or the authority would stay until this player has timed out.
    if (Path* const primary = paths_.primary(); primary != nullptr && is_exchanging())
      primary->link.send(encode(up::Message{play_.acknowledgement(now)}), now);
  }
  phase_ = Phase::kClosed;
  play_.events().push(TW_EVENT_CLOSED, now).closed =
      cause == TW_CLOSE_WRONG_BUILD ? understanding_.give_refusal()
                                    : closure(cause, ending_ ? &*ending_ : nullptr, play_.confirmed());
}

void Client::receive(ByteSpan datagram, Instant arrived) {
  if (phase_ == Phase::kClosed) return;
  bytes_received_ += datagram.size();
  ++datagrams_received_;
  if (!dispatch(datagram, std::max(arrived, read_at_ - kHandOver))) ++datagrams_dropped_;
}

bool Client::dispatch(ByteSpan datagram, Instant arrived) {
  // A Welcome and a Down both have the link's tag as their second byte.
  Path* const path = datagram.size() > 1 ? paths_.find(datagram[1]) : nullptr;
  if (path == nullptr) return false;
  const std::optional<DownHeader> header = DownHeader::peek(datagram);
  if (!header) {
    const bool was_open = path->link.is_open();
    if (!paths_.take_welcome(*path, datagram, arrived)) return false;
    paths_.take_sign_of_life(arrived);
    if (!was_open && (requests_ == 0 || path->relay == paths_.authority())) request_at_ = kLongAgo;
    return true;
  }

  const std::int64_t lost = path->link.lost_before(*header);
  std::optional<down::Message> message = path->link.take(*header, datagram, arrived);
  if (!message) return false;
  paths_.take_sign_of_life(arrived);
  reports_.take_datagram(lost);
  // The pieces of such a message may exceed the limit, so its short last one says nothing of what gets
  // through.
  const Piece* const scrap = std::get_if<Piece>(&*message);
  if (scrap != nullptr || path->link.spread() > Duration{}) paths_.note_pieces();
  const bool telling = scrap == nullptr || scrap->index + 1U < Piece::kCountMax;
  paths_.size_limit().take_datagram(telling ? datagram.size() : 0, lost, arrived);
  std::visit(Overloaded{[&](down::Frame& frame) { take_frame(frame, *path, arrived); },
                        [&](const Piece& piece) {
                          if (path->link.is_of_a_view(piece)) served_at_ = arrived;
                          reports_.take_piece(piece.count);
                          paths_.take_piece(*path, arrived);
                          paths_.size_limit().take_fragment(arrived);
                        },
                        [&](const down::Route& route) {
                          located_at_ = arrived;
                          paths_.take_route(*path, route, arrived);
                        },
                        [&](const down::Standing& standing) { take_standing(standing, *path, arrived); },
                        [&](const down::Echo& echo) {
                          served_at_ = arrived;
                          paths_.take_echo(*path, echo, arrived);
                          uplink_.take_sign_of_authority(arrived);
                        },
                        [&](const down::Challenge& challenge) { paths_.take_challenge(*path, challenge); },
                        [&](const down::Filler& /*filler*/) {
                          paths_.take_filler(datagram.size());
                          uplink_.take_filler();
                        },
                        [&](const down::Hold& hold) { take_hold(hold, *path, arrived); },
                        [&](down::Closed& closed) { take_closed(closed, arrived); },
                        [&](down::Reckoning& reckoning) { reckoning_ = std::move(reckoning); },
                        [&](const down::Scene& scene) {
                          if (is_exchanging()) play_.take_final_view(scene);
                        },
                        [&](down::Events& events) { take_events(events, *path, arrived); },
                        [&](down::EventRun& run) {
                          if (is_exchanging() && play_.take_events(std::move(run), arrived))
                            alive_at_ = std::max(alive_at_, arrived);
                        },
                        [&](const down::WorldPart& part) {
                          if (prediction_ && is_exchanging()) prediction_->copy().take_part(part);
                        },
                        [](const auto& /*for spectators*/) {}},
             *message);
  return true;
}

void Client::take_frame(down::Frame& frame, Path& path, Instant arrived) {
  if (!is_exchanging()) return;
  if (ending_ && ending_->why != down::Closed::Why::kSaved) ending_.reset();
  served_at_ = arrived;
  paths_.take_frame(path, frame.body.epoch, arrived);
  play_.note_authority(frame.body.epoch);
  reports_.take_arrival(frame.body, arrived);
  if (frame.body.has_steps()) {
    const std::optional<down::FrameBody> viewed =
        prediction_ ? prediction_->copy().take_steps(frame.body) : std::nullopt;
    if (!viewed) return;
    frame.body = *viewed;
  } else if (prediction_) {
    prediction_->copy().take_views(frame.body);
  }
  const Play::News news = play_.take_frame(frame, arrived, path.link.spread(), paths_.rtt(path));
  if (!news.decoded) return paths_.size_limit().take_fragment(arrived);
  alive_at_ = std::max(alive_at_, arrived);
  paths_.size_limit().take_frame(frame.body.head == frame.body.confirmed && path.link.spread() > Duration{});
  reports_.take_frame(frame, arrived);
  uplink_.take_sign_of_authority(arrived);
  if (news.hearing) uplink_.take_hearing(*news.hearing, arrived, paths_.rtt(path));
}

void Client::take_events(down::Events& events, const Path& path, Instant arrived) {
  if (!is_exchanging()) return;
  // By its look alone, since it may overtake the Reckoning.
  const bool is_end_mark = events.batch.events.empty() && events.batch.end - events.batch.begin <= 1;
  if (!events.batch.events.empty()) reports_.take_events_apart();
  if (!play_.take_events(std::move(events), arrived)) return;
  if (is_end_mark) {
    end_mark_link_ = path.link.tag();
  } else {
    alive_at_ = std::max(alive_at_, arrived);
  }
}

void Client::take_hold(const down::Hold& hold, Path& path, Instant arrived) {
  if (is_exchanging() && paths_.take_hold(path, hold.epoch, arrived)) play_.begin_batching();
}

void Client::take_standing(const down::Standing& standing, Path& path, Instant arrived) {
  if (standing.revoked()) return close(TW_CLOSE_REVOKED, arrived);
  play_.note_authority(standing.epoch);
  if (standing.generation < generation_) return;
  const bool ours = standing.connection == context_.hello.connection;
  if (phase_ == Phase::kWithdrawing) {
    // Any other may be the answer to an earlier Join.
    if (ours ? standing.left : standing.generation > generation_ + 1) close(TW_CLOSE_LEFT, arrived);
    return;
  }
  if (phase_ != Phase::kJoining) {
    // A delayed Join of a client that has been replaced is answered as if it had left.
    if (!ours || (standing.left && phase_ != Phase::kLeaving)) return close(TW_CLOSE_REPLACED, arrived);
    commands_.take(standing, arrived, play_.events());
    if (standing.left) close(TW_CLOSE_LEFT, arrived);
    return;
  }

  if (ours && standing.left) return close(TW_CLOSE_REPLACED, arrived);
  const bool news = std::exchange(generation_, standing.generation) != standing.generation;
  if (ours && !standing.left) {
    phase_ = Phase::kPlaying;
    alive_at_ = arrived;
    paths_.take_admission(path, arrived);
    play_.start(standing, arrived, paths_.rtt(path));
    commands_.start(standing.next_command);
    paths_.await_first_frame(play_.frame_at());
  } else if (news) {
    alive_at_ = arrived;
    request_at_ = kLongAgo;
    requests_ = 0;
  }
}

void Client::take_closed(down::Closed& closed, Instant arrived) {
  times_told_saved_ += closed.why == down::Closed::Why::kSaved ? 1 : 0;
  // Saved is surer than presumed lost, and that than unknown.
  if (ending_ && ending_->why <= closed.why) return;
  if (!ending_ || closed.why == down::Closed::Why::kSaved) ending_at_ = arrived;
  ending_ = std::move(closed);
}

std::optional<Tick> Client::take_tick(Instant now) {
  return phase_ == Phase::kPlaying ? play_.take_tick(now) : std::nullopt;
}

tw_submit_status Client::submit(const Input& input, Instant now, InputSeq& seq) {
  if (phase_ != Phase::kPlaying || !play_.takes_submissions()) return TW_SUBMIT_NOT_PLAYING;
  if (play_.inputs().is_full()) return TW_SUBMIT_FULL;
  seq = play_.inputs().add(input);
  uplink_.take_input(now);
  if (prediction_) prediction_->take_input(seq, input);
  return TW_SUBMITTED;
}

tw_submit_status Client::command(ByteView bytes, CommandNumber& number) {
  if (phase_ != Phase::kPlaying || !play_.takes_submissions()) return TW_SUBMIT_NOT_PLAYING;
  if (commands_.is_full()) return TW_SUBMIT_FULL;
  number = commands_.add(bytes);
  return TW_SUBMITTED;
}

void Client::set_frame_rate(std::uint32_t frames_per_s) {
  const std::uint32_t stride = frames_per_s == 0 ? 1 : (ticket_.tick_rate - 1U) / frames_per_s + 1;
  reports_.set_stride(static_cast<std::uint8_t>(std::min<std::uint32_t>(stride, down::kStrideMax)));
}

std::optional<tw_world> Client::world(Instant now) {
  const std::optional<tw_screen> views = play_.screen(now);
  if (!views) return std::nullopt;
  if (!prediction_) return tw_world{.screen = *views, .status = TW_WORLD_NOT_SHARED};
  if (phase_ != Phase::kPlaying || play_.is_over()) return prediction_->show(std::nullopt, *views);
  const std::chrono::duration<float, std::nano> into = now - play_.clock().given_at();
  return prediction_->show(
      {{play_.clock().given() - std::int64_t{input_delay_}, std::clamp(into / play_.period(), 0.0F, 1.0F)}},
      *views);
}

tw_client_stats Client::stats() const {
  tw_client_stats stats{
      .bytes_sent = context_.network.bytes_sent(),
      .bytes_received = bytes_received_,
      .datagrams_sent = context_.network.datagrams_sent(),
      .datagrams_received = datagrams_received_,
      .datagrams_dropped = datagrams_dropped_,
      .authority = static_cast<std::uint32_t>(paths_.is_route_stale() ? kNoRelay : paths_.authority()),
      .path_changes = paths_.changes(),
      .downlink_limited = play_.stride() > reports_.stride() ? 1U : 0U,
      .downlink_loss_permille = reports_.loss_permille(),
      .datagram_bytes_max = paths_.size_limit().bytes()};
  if (const Path* primary = paths_.primary()) {
    stats.via_relay = static_cast<std::uint32_t>(primary->relay);
    stats.via_interface = primary->link.via();
    stats.rtt_us = static_cast<std::uint32_t>(to_us(paths_.rtt(*primary)));
  }
  play_.add_stats(stats);
  uplink_.add_stats(stats);
  return stats;
}

}  // namespace tw::client
