#pragma once

#include "tests/stories/story.h"

namespace tw::sim {

/// A client that sends an input every tick, until it is closed.
class Holder : public Host {
 public:
  Holder(Story& story, const Ticket& ticket, const lab::Link& access = {.delay = 2ms})
      : story_(story), node_(story.network.attach(*this, story.links_from({-2, -2}, access))) {
    const tw_transport transport{
        this, 1,
        [](void* raw, std::uint32_t, const tw_address* to, const std::uint8_t* data, std::uint32_t size) {
          const auto& self = *static_cast<Holder*>(raw);
          self.story_.network.send(
              {address_of(self.node_, 0, 1000), {std::to_array(to->ip), to->port}, {data, data + size}});
        }};
    const std::string text = ticket_to_text(ticket);
    const Secret seed = draw_secret(story.dice);
    const tw_client_options options{text.c_str(), &transport, seed.data()};
    client_.reset(tw_client_open(&options, nullptr));
    frame();
  }

  void arrive(Datagram datagram) override {
    tw_client_receive(client_.get(), now_ns(), datagram.bytes.data(),
                      static_cast<std::uint32_t>(datagram.bytes.size()));
  }
  [[nodiscard]] Node node() const { return node_; }

  /// While it is empty, the client submits nothing.
  std::optional<tw_if_late> if_late = TW_IF_LATE_MOVE;

  bool joined = false;
  tw_verdict last_verdict{};
  Witness confirmed;
  std::uint32_t first_confirmed = 0;
  std::size_t earlier_verdicts = 0;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> game_events;  ///< Their ticks and numbers.
  std::optional<std::uint32_t> close_cause;

 private:
  [[nodiscard]] std::int64_t now_ns() const { return story_.timeline.now().time_since_epoch().count(); }

  void frame() {
    tw_client_update(client_.get(), now_ns());
    for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) {
      joined |= event.kind == TW_EVENT_JOINED;
      if (event.kind == TW_EVENT_JOINED) earlier_verdicts = event.joined.earlier_verdict_count;
      if (event.kind == TW_EVENT_CONFIRMED && first_confirmed == 0) first_confirmed = event.confirmed.tick;
      if (event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_GAME_EVENT)
        game_events.emplace_back(event.match.tick, event.match.number);
      if (event.kind == TW_EVENT_VERDICT) last_verdict = event.verdict;
      if (event.kind == TW_EVENT_CLOSED) close_cause = event.closed.cause;
      if (event.kind == TW_EVENT_CONFIRMED) std::memcpy(&confirmed, event.confirmed.view, sizeof confirmed);
    }
    const std::uint8_t input = 1;
    while (const std::uint32_t tick = tw_client_tick_to_stamp(client_.get(), now_ns())) {
      if (!if_late ||
          tw_client_submit(client_.get(), now_ns(), tick, &input, 1, *if_late, nullptr) != TW_SUBMITTED)
        break;
    }
    if (!close_cause) story_.timeline.after(8ms, [this] { frame(); });
  }

  Story& story_;
  Node node_;
  std::unique_ptr<tw_client, void (*)(tw_client*)> client_{nullptr, tw_client_close};
};

}  // namespace tw::sim
