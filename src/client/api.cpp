// The C API: it checks arguments and converts types, and decides nothing.
#include "client/client.h"
#include "client/error.h"
#include "client/opening.h"
#include "client/ping.h"

using namespace tw;
using namespace tw::client;

struct tw_client {
  GameClock clock{};  ///< Every call reads it, so it lies beside what else they read.
  TransportOwner transport;
  Client client;
};

struct tw_ping {
  TransportOwner transport;
  Ping ping;
  GameClock clock{};
};

tw_client* tw_client_open(const tw_client_options* options, tw_error* error) {
  std::optional<Opening> opening = prepare(options, Purpose::kPlay, error);
  if (!opening) return nullptr;
  return new tw_client{{},
                       std::move(opening->owner),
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

void tw_client_get_build(const tw_client* client, tw_build* build) {
  *build = client->client.understanding().build();
}

int tw_client_understand(tw_client* client, const char* game, uint32_t oldest, uint32_t newest) {
  return client->client.understanding().state(game, oldest, newest) ? 1 : 0;
}

void tw_client_update(tw_client* client, int64_t now_ns) {
  client->transport.update(client->client, client->clock.instant(now_ns));
}

void tw_client_receive(tw_client* client, int64_t arrived_ns, const uint8_t* data, uint32_t size) {
  Datagram copy;
  client->client.receive(copy_into(copy, data, size), client->clock.instant(arrived_ns));
}

int64_t tw_client_next_call_ns(const tw_client* client) {
  return client->clock.call_ns(client->client.next_call());
}

void tw_client_prefetch(const tw_client* client, uint32_t stage) {
  if (stage == 0) prefetch_between(client, &client->client);
  client->client.prefetch(stage);
}

void tw_client_leave(tw_client* client) {
  client->client.leave();
}

uint32_t tw_client_tick_to_stamp(tw_client* client, int64_t now_ns) {
  return client->client.take_tick(client->clock.instant(now_ns)).value_or(Tick{}).value;
}

tw_submit_status tw_client_submit(tw_client* client, int64_t now_ns, uint32_t tick, const void* bytes,
                                  uint32_t size, tw_if_late if_late, uint32_t* seq) {
  if (size > TW_INPUT_BYTES_MAX) return TW_SUBMIT_TOO_LARGE;
  Input input{Tick{tick}, if_late == TW_IF_LATE_MOVE ? IfLate::kMove : IfLate::kRefuse};
  input.bytes.size = static_cast<std::uint8_t>(size);
  std::copy_n(static_cast<const std::uint8_t*>(bytes), size, input.bytes.data.begin());
  InputSeq given;
  const tw_submit_status status = client->client.submit(input, client->clock.instant(now_ns), given);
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
  return client->clock.give(client->transport.poll(*event) || client->client.play().poll(*event), *event);
}

int tw_client_screen(tw_client* client, int64_t now_ns, tw_screen* screen) {
  return give(client->client.play().screen(client->clock.instant(now_ns)), screen);
}

const void* tw_client_predict(tw_client* client, void (*predict)(void* view, const tw_input* input)) {
  return client->client.play().predict(predict);
}

int tw_client_use_world(tw_client* client, const tw_game* game, tw_error* error) {
  const std::variant<LocalGame, std::string> local = LocalGame::of(game, client->client.ticket());
  if (const auto* const fault = std::get_if<std::string>(&local)) {
    report(error, *fault);
    return 0;
  }
  client->client.use_world(std::get<LocalGame>(local));
  return 1;
}

void tw_client_set_input_delay(tw_client* client, uint32_t ticks) {
  client->client.set_input_delay(ticks);
}

int tw_client_world(tw_client* client, int64_t now_ns, tw_world* world) {
  const std::optional<tw_world> shown = client->client.world(client->clock.instant(now_ns));
  if (shown) *world = *shown;
  return shown ? 1 : 0;
}

void tw_client_set_frame_rate(tw_client* client, uint32_t frames_per_s) {
  client->client.set_frame_rate(frames_per_s);
}

void tw_client_get_stats_sized(const tw_client* client, tw_client_stats* stats, size_t size) {
  const tw_client_stats all = client->client.stats();
  std::memset(stats, 0, size);
  std::memcpy(stats, &all, std::min(size, sizeof all));
}

void(tw_client_get_stats)(const tw_client* client, tw_client_stats* stats) {
  tw_client_get_stats_sized(client, stats, offsetof(tw_client_stats, frame_stride));
}

tw_ping* tw_ping_open(const tw_client_options* options, tw_error* error) {
  std::optional<Opening> opening = prepare(options, Purpose::kPing, error);
  if (!opening) return nullptr;
  return new tw_ping{std::move(opening->owner),
                     Ping(std::move(opening->ticket), opening->transport, opening->seed)};
}

void tw_ping_close(tw_ping* ping) {
  delete ping;
}

int tw_ping_update(tw_ping* ping, int64_t now_ns) {
  return ping->transport.update_ping(ping->ping, ping->clock.instant(now_ns)) ? 1 : 0;
}

void tw_ping_receive(tw_ping* ping, int64_t arrived_ns, const uint8_t* data, uint32_t size) {
  ping->ping.receive({data, size}, ping->clock.instant(arrived_ns));
}

const tw_site_rtt* tw_ping_sites(const tw_ping* ping, uint32_t* count) {
  *count = static_cast<uint32_t>(ping->ping.sites().size());
  return ping->ping.sites().data();
}
