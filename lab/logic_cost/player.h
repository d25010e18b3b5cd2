// A bot that plays through the client library.
#pragma once

#include "games/skyline_brawl/brawl.h"
#include "lab/logic_cost/network.h"
#include "protocol/ticket.h"
#include "tidewater/client.h"

namespace tw::lab::logic_cost {

class Player {
 public:
  Player(Network& network, std::size_t endpoint, const Link& link, const Ticket& ticket, Duration lead)
      : up(link, 2 * endpoint, network.now),
        down(link, 2 * endpoint + 1, network.now),
        network_(network),
        endpoint_(endpoint),
        player_(ticket.player) {
    const auto send = [](void* self, std::uint32_t, const tw_address* to, const std::uint8_t* data,
                         std::uint32_t size) {
      Player& player = *static_cast<Player*>(self);
      player.network_.send(player.up, {player.endpoint_, to->ip[15], {data, data + size}});
    };
    const tw_transport transport{.context = this, .interface_count = 1, .send = send};
    const std::string text = ticket_to_text(ticket);
    const Secret seed = derive({}, "client", endpoint);
    const tw_client_options options{.ticket = text.c_str(),
                                    .transport = &transport,
                                    .seed = seed.data(),
                                    .fixed_lead_us = static_cast<std::int32_t>(to_us(lead))};
    client_.reset(tw_client_open(&options, nullptr));
  }

  void receive(const Packet& packet) {
    tw_client_receive(client_.get(), packet.arrival.time_since_epoch().count(), packet.bytes.data(),
                      static_cast<std::uint32_t>(packet.bytes.size()));
    for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) {
      confirmed += event.kind == TW_EVENT_CONFIRMED ? 1 : 0;
      if (event.kind != TW_EVENT_FRAME) continue;
      ++frames;
      const auto* const view = static_cast<const std::uint8_t*>(event.frame.view);
      view_.assign(view, view + brawl::table().view_bytes);
      head_ = event.frame.head;
    }
    next_call_ns_ = tw_client_next_call_ns(client_.get());
  }

  void run() {
    const std::int64_t now_ns = network_.now.time_since_epoch().count();
    if (now_ns < next_call_ns_) return;
    tw_client_update(client_.get(), now_ns);
    while (const std::uint32_t tick = tw_client_tick_to_stamp(client_.get(), now_ns)) {
      std::array<std::uint8_t, TW_INPUT_BYTES_MAX> input{};
      const tw_bot_turn turn{view_.data(), head_, tick, player_, endpoint_, memory_.data()};
      const std::uint32_t size = view_.empty() ? 0 : brawl::table().bot(&turn, input.data());
      if (tw_client_submit(client_.get(), now_ns, tick, input.data(), size, TW_IF_LATE_REFUSE, nullptr) !=
          TW_SUBMITTED)
        break;
    }
    next_call_ns_ = tw_client_next_call_ns(client_.get());
  }

  Shaper up;
  Shaper down;
  std::uint64_t frames = 0;
  std::uint64_t confirmed = 0;

 private:
  Network& network_;
  std::size_t endpoint_;
  PlayerIndex player_;
  std::unique_ptr<tw_client, decltype(&tw_client_close)> client_{nullptr, tw_client_close};
  std::int64_t next_call_ns_ = 0;
  Bytes view_;
  std::uint32_t head_ = 0;
  std::array<std::uint64_t, TW_BOT_MEMORY_BYTES / 8> memory_{};
};

}  // namespace tw::lab::logic_cost
