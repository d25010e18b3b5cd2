#include "client/opening.h"

#include "client/error.h"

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
  opening.owns_transport = options->transport == nullptr;
  if (!opening.owns_transport) {
    opening.transport = *options->transport;
  } else if (tw_udp_open(nullptr, 0, &opening.transport, error) == 0) {
    return std::nullopt;
  }
  return opening;
}

}  // namespace tw::client
