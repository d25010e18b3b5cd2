#include "lab/sim/onlooker.h"

#include "base/check.h"
#include "spectate/tickets.h"

namespace tw::sim {
namespace {

constexpr Duration kFramePeriod = 10ms;

}  // namespace

tw_spectator_status Onlookers::One::status() const {
  tw_spectator_status status{};
  tw_spectator_get_status(client.get(), &status);
  return status;
}

Onlookers::Onlookers(World& world, Fixture& match, const Place& place, const lab::Link& access)
    : world_(world), match_(match), node_(world.network.attach(*this, world.links_from(place, access))) {
  frame();
}

Ticket Onlookers::ticket(std::uint16_t delay_s, tw_audience audience) const {
  const auto serial = static_cast<std::uint32_t>(node_ * kCountMax + all.size());
  return spectate::issue_ticket(*world_.mesh, match_.id(), {delay_s, audience, serial},
                                match_.roll().newest().seats);
}

Onlookers::One& Onlookers::add(const Ticket& ticket) {
  TW_CHECK(all.size() < kCountMax);
  One& one = all.emplace_back(One{
      .owner = this, .port = static_cast<std::uint16_t>(all.size()), .diary = match_.spectators().size()});
  const auto grant = watch::Grant::of(ticket.pass);
  match_.spectators().push_back({grant.delay_s, grant.audience});
  const tw_transport transport{&one, 1,
                               [](void* raw, std::uint32_t /*via*/, const tw_address* to,
                                  const std::uint8_t* data, std::uint32_t size) {
                                 const One& self = *static_cast<One*>(raw);
                                 self.owner->world_.network.send({address_of(self.owner->node_, 0, self.port),
                                                                  {std::to_array(to->ip), to->port},
                                                                  {data, data + size}});
                               }};
  const std::string text = ticket_to_text(ticket);
  const Secret seed = draw_secret(world_.dice);
  const tw_client_options options{text.c_str(), &transport, seed.data()};
  one.client.reset(tw_spectator_open(&options, nullptr));
  TW_CHECK(one.client != nullptr);
  return one;
}

void Onlookers::arrive(Datagram datagram) {
  One& one = all.at(datagram.to.port % kCountMax);
  if (datagram.to.port != one.port) return;
  one.bytes += datagram.bytes.size();
  if (one.frozen) return;
  tw_spectator_receive(one.client.get(), now_ns(), datagram.bytes.data(),
                       static_cast<std::uint32_t>(datagram.bytes.size()));
  poll(one);
}

void Onlookers::frame() {
  for (One& one : all) {
    if (one.frozen || tw_spectator_next_call_ns(one.client.get()) > now_ns()) continue;
    tw_spectator_update(one.client.get(), now_ns());
    poll(one);
  }
  world_.timeline.after(kFramePeriod, [this] { frame(); });
}

void Onlookers::poll(One& one) {
  const Instant now = world_.timeline.now();
  for (tw_event event; tw_spectator_poll(one.client.get(), &event) != 0;) {
    match_.spectators()[one.diary].diary.write_event(now, event, world_.game->table().view_bytes);
    one.events += event.kind == TW_EVENT_MATCH ? 1 : 0;
    one.gaps += event.kind == TW_EVENT_GAP ? 1 : 0;
    if (event.kind == TW_EVENT_CLOSED) one.closed = static_cast<tw_close_cause>(event.closed.cause);
    if (event.kind != TW_EVENT_CONFIRMED) continue;
    if (one.states++ > 0) one.longest_wait = std::max(one.longest_wait, now - one.state_at);
    one.state_at = now;
    one.tick = {event.confirmed.tick};
    one.saw_final = event.confirmed.final != 0;
  }
}

}  // namespace tw::sim
