// Gateways for a Tunnel to dial. Each answers at once, or fails as it is told to.
#pragma once

#include <deque>
#include <map>

#include "client/tunnel.h"

namespace tw::client {

struct FakeGateways {
  enum class State : std::uint8_t { kWell, kSilent, kDown, kRefusing, kBeingLookedUp };

  class Line final : public Channel {
   public:
    Line(FakeGateways& all, std::string url, Carrier carrier)
        : all_(all), url_(std::move(url)), carrier_(carrier) {
      ++all_.open;
      ++all_.dials;
      send(encode(tunnel::Up{tunnel::Probe{}}));
    }
    ~Line() override { --all_.open; }

    void send(ByteView message) override {
      const State state = all_.states[url_];
      if (state == State::kRefusing) answers_.push_back(encode(tunnel::Down{tunnel::Refusal{"it is\nfull"}}));
      if (state != State::kWell || (carrier_ == Carrier::kWebTransport && all_.blocks_quic)) return;
      const tunnel::Up up = decode<tunnel::Up>(message).value();
      if (std::holds_alternative<tunnel::ToRelay>(up)) return all_.carried_by.push_back(url_);
      answers_.push_back(encode(tunnel::Down{all_.offer}));
    }

    std::optional<Socket::Arrival> receive(ByteSpan buffer) override {
      if (answers_.empty()) return std::nullopt;
      const Socket::Arrival arrival{static_cast<std::uint32_t>(answers_.front().size())};
      copy_bytes(answers_.front(), buffer.data());
      answers_.pop_front();
      return arrival;
    }

    [[nodiscard]] std::string failure() const override {
      return all_.states[url_] == State::kDown ? "reset" : "";
    }
    [[nodiscard]] bool is_looking_up() const override { return all_.states[url_] == State::kBeingLookedUp; }

   private:
    FakeGateways& all_;
    std::string url_;
    Carrier carrier_;
    std::deque<Bytes> answers_;
  };

  Dialer dialer(std::vector<Carrier> carriers) {
    return {std::move(carriers), [this](const std::string& url, Carrier carrier) {
              return std::make_unique<Line>(*this, url, carrier);
            }};
  }

  std::map<std::string, State> states;
  bool blocks_quic = false;
  tunnel::Offer offer;
  std::vector<std::string> carried_by;  ///< For each datagram. No relay answers any.
  int open = 0;
  int dials = 0;
};

}  // namespace tw::client
