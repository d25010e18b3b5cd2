#include "client/opening.h"

#include "client/error.h"
#include "client/transport_of.h"

namespace tw::client {
namespace {

struct Words {
  std::string_view ticket;
  std::string_view act;
};

/// By Purpose.
constexpr std::array kWords{Words{"a player's ticket", "joining"}, Words{"a ping ticket", "tw_ping_open"},
                            Words{"a spectator's ticket", "tw_spectator_open"}};

Purpose purpose_of(const Ticket& ticket) {
  if (ticket.player == kPingPlayer) return Purpose::kPing;
  return ticket.player == kSpectatorPlayer ? Purpose::kSpectate : Purpose::kPlay;
}

std::optional<std::string> fault_in(const tw_client_options* options) {
  if (options == nullptr || options->ticket == nullptr) return "the options have no ticket";
  if (options->multipath > TW_MULTIPATH_NEVER) return "the multipath option is not a tw_multipath";
  const tw_transport* const transport = options->transport;
  if (transport == nullptr) return std::nullopt;
  if (transport->send == nullptr) return "the transport has no send function";
  if (transport->interface_count == 0 || transport->interface_count > TW_INTERFACES_MAX) {
    return "the transport has " + std::to_string(transport->interface_count) +
           " interfaces, and must have 1 to " + std::to_string(TW_INTERFACES_MAX);
  }
  return std::nullopt;
}

}  // namespace

std::optional<tw_transport> TransportOwner::open(const Ticket& ticket, const Secret& seed, tw_error* error) {
  sockets_ = std::make_unique<Sockets>();
  if (tw_udp_open(nullptr, 0, &sockets_->udp, error) == 0) return std::nullopt;
  if (ticket.player == kPingPlayer) {
    if (!ticket.gateways.empty()) site_tunnels_ = std::make_unique<SiteTunnels>(ticket, standard_dialer());
    return sockets_->udp;
  }
  fallback_ = std::make_unique<Fallback>(ticket, sockets_->udp, seed, standard_dialer());
  return transport_of(*fallback_);
}

bool TransportOwner::update_ping(Ping& ping, Instant now) {
  if (ping_phase_ == PingPhase::kByUdp) {
    if (ping.update(now)) return true;
    if (!site_tunnels_ || !ping.is_unanswered()) return false;
    ping_phase_ = PingPhase::kDialing;
  }
  site_tunnels_->update(now);
  if (ping_phase_ == PingPhase::kDialing) {
    Datagram unasked;
    site_tunnels_->receive(unasked);
    if (!site_tunnels_->is_ready()) return site_tunnels_->trouble().empty();
    ping.start_over(transport_of(*site_tunnels_));
    ping_phase_ = PingPhase::kByTunnels;
  }
  return ping.update(now);
}

std::optional<Opening> prepare(const tw_client_options* options, Purpose purpose, tw_error* error) {
  const auto refuse = [&](std::string_view message) {
    report(error, message);
    return std::nullopt;
  };
  if (const std::optional<std::string> fault = fault_in(options)) return refuse(*fault);

  std::string_view text = options->ticket;
  if (constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf"; text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  std::variant<Ticket, std::string> ticket = ticket_from_text(text);
  if (const auto* fault = std::get_if<std::string>(&ticket)) return refuse(*fault);
  Opening opening{std::get<Ticket>(std::move(ticket))};
  if (const Purpose its = purpose_of(opening.ticket); its != purpose) {
    const Words& needed = kWords[static_cast<std::size_t>(purpose)];
    return refuse("this is " + std::string(kWords[static_cast<std::size_t>(its)].ticket) + ", and " +
                  std::string(needed.act) + " needs " + std::string(needed.ticket));
  }

  static_assert(sizeof(Secret) == TW_SEED_BYTES);
  if (options->seed == nullptr) {
    opening.seed = fresh_secret();
  } else {
    std::copy_n(options->seed, opening.seed.size(), opening.seed.begin());
  }
  const std::optional<tw_transport> transport = options->transport != nullptr
                                                    ? *options->transport
                                                    : opening.owner.open(opening.ticket, opening.seed, error);
  if (!transport) return std::nullopt;
  opening.transport = *transport;
  return opening;
}

}  // namespace tw::client
