// The C API of tidewater/spectator.h.
#include "client/opening.h"
#include "client/spectator.h"

using namespace tw;
using namespace tw::client;

struct tw_spectator {
  TransportOwner transport;
  Spectator spectator;
  GameClock clock{};
};

tw_spectator* tw_spectator_open(const tw_client_options* options, tw_error* error) {
  std::optional<Opening> opening = prepare(options, Purpose::kSpectate, error);
  if (!opening) return nullptr;
  return new tw_spectator{std::move(opening->owner),
                          Spectator(std::move(opening->ticket), opening->transport, opening->seed)};
}

void tw_spectator_close(tw_spectator* spectator) {
  delete spectator;
}

void tw_spectator_get_build(const tw_spectator* spectator, tw_build* build) {
  *build = spectator->spectator.understanding().build();
}

int tw_spectator_understand(tw_spectator* spectator, const char* game, uint32_t oldest, uint32_t newest) {
  return spectator->spectator.understanding().state(game, oldest, newest) ? 1 : 0;
}

void tw_spectator_update(tw_spectator* spectator, int64_t now_ns) {
  spectator->transport.update(spectator->spectator, spectator->clock.instant(now_ns));
}

void tw_spectator_receive(tw_spectator* spectator, int64_t arrived_ns, const uint8_t* data, uint32_t size) {
  Datagram copy;
  spectator->spectator.receive(copy_into(copy, data, size), spectator->clock.instant(arrived_ns));
}

int64_t tw_spectator_next_call_ns(const tw_spectator* spectator) {
  return spectator->clock.call_ns(spectator->spectator.next_call());
}

int tw_spectator_poll(tw_spectator* spectator, tw_event* event) {
  return spectator->clock.give(spectator->transport.poll(*event) || spectator->spectator.poll(*event),
                               *event);
}

int tw_spectator_screen(tw_spectator* spectator, int64_t now_ns, tw_screen* screen) {
  return give(spectator->spectator.screen(spectator->clock.instant(now_ns)), screen);
}

void tw_spectator_get_status(const tw_spectator* spectator, tw_spectator_status* status) {
  *status = spectator->spectator.status();
}
