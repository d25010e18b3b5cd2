#include "audit/live/client.h"

#include <algorithm>

namespace audit {

Client::Client(const std::string& ticket, const Habits& habits, const Network& network, Lineage& lineage,
               uint64_t seed)
    : Viewer(network, lineage),
      habits_(habits),
      dice_(seed),
      wiretap_(ticket),
      transport_{.context = this,
                 .interface_count = 1,
                 .send = [](void* self, uint32_t, const tw_address* to, const uint8_t* data, uint32_t size) {
                   static_cast<Client*>(self)->send(datagram_to(*to, {data, size}));
                 }} {
  const tw_client_options options = {.ticket = ticket.c_str(),
                                     .transport = &transport_,
                                     .fixed_lead_us = static_cast<int32_t>(-habits.late_by / 1us)};
  tw_error error;
  client_ = tw_client_open(&options, &error);
  log_.player = habits.player;
  log_.ticket = habits.ticket;
  log_.clean_link = !habits.rough_link;
  if (client_ == nullptr) note_refusal(error);
}

Client::~Client() {
  if (client_ != nullptr) tw_client_close(client_);
}

void Client::leave() {
  log_.left = std::min(log_.left, now());
  tw_client_leave(client_);
}

Time Client::play() {
  if (is_closed()) return kNever;
  while (auto datagram = socket_.receive()) {
    const auto relay = network_.relay_at(datagram->peer.ip);
    const auto wait = relay ? network_.line(*relay).carry(datagram->bytes.size()) : std::nullopt;
    if (!wait) continue;
    if (habits_.rough_link) {
      delay(std::move(*datagram), *wait, coming_);
    } else {
      coming_.emplace(now() + *wait, std::move(*datagram));
    }
  }
  while (!coming_.empty() && coming_.begin()->first <= now())
    deliver(coming_.extract(coming_.begin()).mapped());

  while (const uint32_t tick = tw_client_tick_to_stamp(client_, now().count())) submit(tick);
  tw_client_update(client_, now().count());
  take_events();
  while (!going_.empty() && going_.begin()->first <= now()) transmit(going_.extract(going_.begin()).mapped());

  Time next = std::min(Time(tw_client_next_call_ns(client_)), kNever);
  for (const auto* queue : {&coming_, &going_}) {
    if (!queue->empty()) next = std::min(next, queue->begin()->first);
  }
  return next;
}

void Client::send(Datagram datagram) {
  habits_.rough_link ? delay(std::move(datagram), {}, going_) : transmit(datagram);
}

void Client::delay(Datagram datagram, Time queued, std::multimap<Time, Datagram>& queue) {
  if (dice_.one_in(30)) return;
  if (dice_.one_in(400)) stalled_until_ = now() + dice_.between(80ms, 400ms);
  const Time due = std::max(now() + queued + dice_.between(5ms, 40ms), stalled_until_);
  if (dice_.one_in(50)) queue.emplace(due + dice_.between(0ms, 300ms), datagram);
  queue.emplace(due, std::move(datagram));
}

void Client::transmit(const Datagram& datagram) {
  const auto relay = pass_out(datagram);
  if (!relay) return;
  log_.addressed.insert(*relay);
  if (!habits_.rough_link) wiretap_.note_sent(datagram.bytes, *relay, log_);
}

// Polls after every datagram, so that no frame is hidden by a newer one.
void Client::deliver(const Datagram& datagram) {
  const auto relay = pass_in(datagram);
  if (!relay) return;
  if (habits_.blinkered && network_.is_blinkered_to(direct_authority_) && relay != direct_authority_) {
    log_.clean_link = false;
    return;
  }
  wiretap_.note_arriving(datagram.bytes);
  const size_t frames_before = log_.frames.size();
  tw_client_receive(client_, now().count(), datagram.bytes.data(),
                    static_cast<uint32_t>(datagram.bytes.size()));
  take_events();
  if (log_.frames.size() == frames_before) return;
  tw_client_stats stats{};
  (tw_client_get_stats)(client_, &stats);  // Past the macro, so that an older library can be loaded.
  Frame& frame = log_.frames.back();
  frame.arrived = datagram.arrived;
  frame.authority =
      static_cast<uint8_t>(stats.authority == 0 ? kRelaysMax : (stats.authority - 1) % kRelaysMax);
  frame.direct = frame.authority == *relay && wiretap_.authority_of(frame.epoch) == stats.authority;
  direct_authority_ = frame.direct ? relay : std::nullopt;
}

void Client::submit(uint32_t tick) {
  if (dice_.one_in(60)) command();
  if (dice_.one_in(40)) return;
  if (habits_.unruly && dice_.one_in(40)) tick = std::max(tick + dice_.below(60), 31U) - 30;

  // At least four random bytes tell this input from one that an earlier client gave the same seq.
  std::array<uint8_t, TW_INPUT_BYTES_MAX> bytes{};
  const uint32_t size = dice_.one_in(10) ? 4 + dice_.below(TW_INPUT_BYTES_MAX - 3) : 8;
  std::generate_n(bytes.begin(), dice_.one_in(2) ? 4 : size,
                  [&] { return static_cast<uint8_t>(dice_.bits()); });
  Input input{.at = now(),
              .frames_seen = static_cast<uint32_t>(log_.frames.size()),
              .stamp = tick,
              .bytes_hash = hash_of_input(bytes.data(), size),
              .move_if_late = dice_.one_in(4)};
  const tw_submit_status status =
      tw_client_submit(client_, input.at.count(), tick, bytes.data(), size,
                       input.move_if_late ? TW_IF_LATE_MOVE : TW_IF_LATE_REFUSE, &input.seq);
  if (status == TW_SUBMITTED) log_.inputs.push_back(input);
}

void Client::command() {
  for (uint32_t count = dice_.one_in(8) ? 1 + dice_.below(TW_OPEN_COMMANDS_MAX) : 1; count > 0; --count) {
    std::vector<uint8_t> bytes(4 + dice_.below(dice_.one_in(4) ? TW_COMMAND_BYTES_MAX - 3 : 40));
    std::ranges::generate(bytes, [&] { return static_cast<uint8_t>(dice_.bits()); });
    Command command{.bytes_hash = hash_of_input(bytes.data(), bytes.size())};
    if (tw_client_command(client_, bytes.data(), static_cast<uint32_t>(bytes.size()), &command.number) ==
        TW_SUBMITTED)
      log_.commands.push_back(command);
  }
}

void Client::take_events() {
  for (tw_event event; tw_client_poll(client_, &event) != 0;) {
    if (event.kind != TW_EVENT_CLOSED && has_joined() == (event.kind == TW_EVENT_JOINED)) {
      log_.oddities.emplace_back("JOINED did not come once and first");
    }
    note(event);
  }
}

void Client::note(const tw_event& event) {
  const auto verdict_of = [&](const tw_verdict& told) {
    return Verdict{now(), static_cast<uint32_t>(log_.frames.size()), told.seq, told.fate, told.late_ticks};
  };
  switch (event.kind) {
    case TW_EVENT_JOINED:
      log_.joined = now();
      log_.next_seq = event.joined.next_seq;
      log_.first_tick = event.joined.first_tick;
      for (const auto& told : std::span(event.joined.earlier_verdicts, event.joined.earlier_verdict_count)) {
        log_.earlier_verdicts.push_back(verdict_of(told));
      }
      break;
    case TW_EVENT_FRAME:
      log_.frames.push_back({now(), event.frame.epoch, event.frame.number, event.frame.head,
                             event.frame.corrected_from,
                             node_of(event.frame.view, event.frame.head).value_or(0)});
      log_.frames.back().marks = static_cast<const TracerView*>(event.frame.view)->now.marks;
      break;
    case TW_EVENT_VERDICT:
      log_.verdicts.push_back(verdict_of(event.verdict));
      break;
    case TW_EVENT_LEAD:
      log_.leads.emplace(event.lead.seq, event.lead.lead_us * 1us);
      break;
    case TW_EVENT_COMMAND:
      log_.command_verdicts.push_back(event.command);
      break;
    default:
      break;
  }
  note_shared(event);
}

}  // namespace audit
