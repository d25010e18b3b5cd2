// The C API: it checks arguments and converts types, and decides nothing.
#include <fmt/format.h>

#include "client/client.h"
#include "client/error.h"
#include "client/ping.h"

namespace tw::client {
namespace {

/// What a client and a ping are both made from.
struct Opening {
  Ticket ticket;
  tw_transport transport{};
  bool owns_transport = false;
  Secret seed{};
};

/// Closes the standard transport, if the library opened it.
class TransportOwner {
 public:
  explicit TransportOwner(const Opening& opening)
      : transport_(opening.owns_transport ? opening.transport : tw_transport{}) {}
  TransportOwner(const TransportOwner&) = delete;
  TransportOwner& operator=(const TransportOwner&) = delete;
  ~TransportOwner() { tw_udp_close(&transport_); }

 private:
  tw_transport transport_;
};

std::optional<std::string> fault_in(const tw_client_options* options) {
  if (options == nullptr || options->ticket == nullptr) return "the options have no ticket";
  if (options->multipath > TW_MULTIPATH_NEVER) return "the multipath option is not a tw_multipath";
  const tw_transport* const transport = options->transport;
  if (transport == nullptr) return std::nullopt;
  if (transport->send == nullptr) return "the transport has no send function";
  if (transport->interface_count == 0 || transport->interface_count > TW_INTERFACES_MAX) {
    return fmt::format("the transport has {} interfaces, and must have 1 to {}", transport->interface_count,
                       int{TW_INTERFACES_MAX});
  }
  return std::nullopt;
}

std::optional<Opening> prepare(const tw_client_options* options, bool for_ping, tw_error* error) {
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
  if ((opening.ticket.player == kPingPlayer) != for_ping) {
    return refuse(for_ping ? "this is a player's ticket, and tw_ping_open needs a ping ticket"
                           : "this is a ping ticket, and joining needs a player's ticket");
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

Instant instant(std::int64_t ns) {
  return Instant{Duration{ns}};
}

}  // namespace
}  // namespace tw::client

using namespace tw;
using namespace tw::client;

struct tw_client {
  TransportOwner transport;
  Client client;
};

struct tw_ping {
  TransportOwner transport;
  Ping ping;
};

tw_client* tw_client_open(const tw_client_options* options, tw_error* error) {
  std::optional<Opening> opening = prepare(options, false, error);
  if (!opening) return nullptr;
  return new tw_client{TransportOwner(*opening),
                       Client(std::move(opening->ticket), opening->transport, opening->seed, *options)};
}

void tw_client_close(tw_client* client) {
  delete client;
}

void tw_client_info(const tw_client* client, tw_match_info* info) {
  const Ticket& ticket = client->client.ticket();
  *info = {.player = ticket.player,
           .team = ticket.team,
           .player_count = ticket.player_count,
           .tick_rate = ticket.tick_rate,
           .view_bytes = ticket.view_bytes};
  to_string(ticket.match).copy(info->match, sizeof info->match - 1);
}

void tw_client_update(tw_client* client, int64_t now_ns) {
  client->client.update(instant(now_ns));
}

void tw_client_receive(tw_client* client, int64_t arrived_ns, const uint8_t* data, uint32_t size) {
  Datagram copy;
  const std::size_t kept = std::min<std::size_t>(size, copy.size());
  std::copy_n(data, kept, copy.begin());
  client->client.receive({copy.data(), kept}, instant(arrived_ns));
}

int64_t tw_client_next_call_ns(const tw_client* client) {
  const Instant next = client->client.next_call();
  return next == kNever ? INT64_MAX : next.time_since_epoch().count();
}

void tw_client_prefetch(const tw_client* client, uint32_t stage) {
  client->client.prefetch(stage);
}

void tw_client_leave(tw_client* client) {
  client->client.leave();
}

uint32_t tw_client_tick_to_stamp(tw_client* client, int64_t now_ns) {
  return client->client.take_tick(instant(now_ns)).value_or(Tick{}).value;
}

tw_submit_status tw_client_submit(tw_client* client, int64_t now_ns, uint32_t tick, const void* bytes,
                                  uint32_t size, tw_if_late if_late, uint32_t* seq) {
  if (size > TW_INPUT_BYTES_MAX) return TW_SUBMIT_TOO_LARGE;
  Input input{Tick{tick}, if_late == TW_IF_LATE_MOVE ? IfLate::kMove : IfLate::kRefuse};
  input.bytes.size = static_cast<std::uint8_t>(size);
  std::copy_n(static_cast<const std::uint8_t*>(bytes), size, input.bytes.data.begin());
  InputSeq given;
  const tw_submit_status status = client->client.submit(input, instant(now_ns), given);
  if (status == TW_SUBMITTED && seq != nullptr) *seq = given.value;
  return status;
}

tw_submit_status tw_client_command(tw_client* client, const void* bytes, uint32_t size, uint32_t* number) {
  if (size > TW_COMMAND_BYTES_MAX) return TW_SUBMIT_TOO_LARGE;
  CommandNumber given;
  const tw_submit_status status =
      client->client.command({static_cast<const std::uint8_t*>(bytes), size}, given);
  if (status == TW_SUBMITTED && number != nullptr) *number = given.value;
  return status;
}

int tw_client_poll(tw_client* client, tw_event* event) {
  return client->client.play().poll(*event) ? 1 : 0;
}

int tw_client_screen(tw_client* client, int64_t now_ns, tw_screen* screen) {
  const std::optional<tw_screen> shown = client->client.play().screen(instant(now_ns));
  if (shown) *screen = *shown;
  return shown ? 1 : 0;
}

const void* tw_client_predict(tw_client* client, void (*predict)(void* view, const tw_input* input)) {
  return client->client.play().predict(predict);
}

void tw_client_get_stats(const tw_client* client, tw_client_stats* stats) {
  *stats = client->client.stats();
}

tw_ping* tw_ping_open(const tw_client_options* options, tw_error* error) {
  std::optional<Opening> opening = prepare(options, true, error);
  if (!opening) return nullptr;
  return new tw_ping{TransportOwner(*opening),
                     Ping(std::move(opening->ticket), opening->transport, opening->seed)};
}

void tw_ping_close(tw_ping* ping) {
  delete ping;
}

int tw_ping_update(tw_ping* ping, int64_t now_ns) {
  return ping->ping.update(instant(now_ns)) ? 1 : 0;
}

void tw_ping_receive(tw_ping* ping, int64_t arrived_ns, const uint8_t* data, uint32_t size) {
  ping->ping.receive({data, size}, instant(arrived_ns));
}

const tw_site_rtt* tw_ping_sites(const tw_ping* ping, uint32_t* count) {
  *count = static_cast<uint32_t>(ping->ping.sites().size());
  return ping->ping.sites().data();
}
