#include "tests/stories/stage.h"

#include "base/check.h"
#include "spectate/tickets.h"

namespace tw::sim {
namespace {

constexpr Duration kTurnPeriod = 4ms;
constexpr std::uint16_t kPort = 1000;

}  // namespace

Visitor::Visitor(World& world, const Ticket& ticket, const Line& line)
    : world_(world),
      node_(world.network.attach(*this, world.links_from(line.place, line.access))),
      ticket_(ticket_to_text(ticket)),
      seed_(draw_secret(world.dice)),
      transport_{
          this, 1,
          [](void* raw, std::uint32_t /*via*/, const tw_address* to, const std::uint8_t* data,
             std::uint32_t size) {
            const auto& self = *static_cast<Visitor*>(raw);
            if (self.filter && !self.filter({data, size})) return;
            self.world_.network.send(
                {address_of(self.node_, 0, kPort), {std::to_array(to->ip), to->port}, {data, data + size}});
          }},
      waiting_since_(world.timeline.now()) {
  options_ = {ticket_.c_str(), &transport_, seed_.data()};
  world.timeline.after({}, [this] { loop(); });
}

Duration Visitor::longest_wait() const {
  return std::max(longest_wait_, world_.timeline.now() - waiting_since_);
}

void Visitor::forget_waits() {
  longest_wait_ = {};
  waiting_since_ = world_.timeline.now();
}

void Visitor::loop() {
  if (runs) turn();
  if (!closed) world_.timeline.after(kTurnPeriod, [this] { loop(); });
}

void Visitor::note(const tw_event& event) {
  if (on_event) on_event(event);
  if (event.kind == TW_EVENT_CLOSED) closed = static_cast<tw_close_cause>(event.closed.cause);
  if (event.kind != TW_EVENT_CONFIRMED) return;
  ++states;
  saw_final = event.confirmed.final != 0;
  longest_wait_ = longest_wait();
  waiting_since_ = world_.timeline.now();
}

Guest::Guest(World& world, const Ticket& ticket, const Line& line, Duration late_by)
    : Visitor(world, ticket, line) {
  options_.fixed_lead_us = static_cast<std::int32_t>(-to_us(late_by));
  client_.reset(tw_client_open(&options_, nullptr));
  TW_CHECK(client_ != nullptr);
}

void Guest::arrive(Datagram datagram) {
  if (!runs || (filter && !filter(datagram.bytes))) return;
  tw_client_receive(client(), now_ns(), datagram.bytes.data(),
                    static_cast<std::uint32_t>(datagram.bytes.size()));
}

void Guest::turn() {
  tw_client_update(client(), now_ns());
  for (tw_event event; polls && tw_client_poll(client(), &event) != 0;) {
    if (event.kind == TW_EVENT_FRAME) {
      ++frames;
      epoch = event.frame.epoch;
      head = event.frame.head;
    }
    if (event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_APPLIED) ++applied;
    note(event);
  }
  while (const std::uint32_t tick = tw_client_tick_to_stamp(client(), now_ns())) {
    ticks_given.push_back(tick);
    const Bytes input(input_bytes, static_cast<std::uint8_t>(tick));
    if (submits && tw_client_submit(client(), now_ns(), tick, input.data(), input_bytes, if_late, nullptr) ==
                       TW_SUBMITTED)
      ++submitted;
  }
  if (after_turn) after_turn();
}

Viewer::Viewer(World& world, const MatchId& match, const Line& line, std::uint16_t delay_s,
               tw_audience audience)
    : Visitor(world,
              spectate::issue_ticket(*world.mesh, match,
                                     {.delay_s = delay_s,
                                      .audience = audience,
                                      .serial = static_cast<std::uint32_t>(world.network.node_count())},
                                     world.roll(match).newest().seats),
              line) {
  client_.reset(tw_spectator_open(&options_, nullptr));
  TW_CHECK(client_ != nullptr);
}

void Viewer::arrive(Datagram datagram) {
  if (!runs || (filter && !filter(datagram.bytes))) return;
  tw_spectator_receive(client_.get(), now_ns(), datagram.bytes.data(),
                       static_cast<std::uint32_t>(datagram.bytes.size()));
}

Node Viewer::relay() const {
  tw_spectator_status status{};
  tw_spectator_get_status(client_.get(), &status);
  return node_of(static_cast<RelayId>(status.relay));
}

void Viewer::turn() {
  tw_spectator_update(client_.get(), now_ns());
  for (tw_event event; polls && tw_spectator_poll(client_.get(), &event) != 0;) note(event);
}

Layout prop_region(const Prop::Shape& shape, std::size_t sites) {
  Layout layout = region();
  layout.sites.resize(sites);
  layout.game = make_prop_game(shape);
  return layout;
}

Reply Stage::ask(Node via, const Request& request) {
  const auto reply = std::make_shared<std::optional<Reply>>();
  machines[via]->ask(request, [reply](const Reply& given) { *reply = given; });
  EXPECT_TRUE(run_until([&] { return reply->has_value(); }, kRequestTimeout));
  return reply->value();
}

request::Create Stage::lobby(std::size_t players, const Prop::Script& script) const {
  return {.setup = layout.game ? prop_setup(*game, script) : witness_setup(layout.rules),
          .players = {players, {.rtt_ms = {{"a", 5}}}}};
}

MatchId Stage::open(const request::Create& lobby, const Visitor::Line& line) {
  const reply::Created created = create(lobby);
  for (const Ticket& ticket : created.tickets) guests.emplace_back(*this, ticket, line);
  EXPECT_TRUE(run_until([&] { return std::ranges::count(guests, 0U, &Guest::applied) == 0; }, 20s));
  run_for(2s);
  return created.match;
}

bool Stage::saves(Node via, const MatchId& match, Duration limit) {
  return run_until([&] { return std::holds_alternative<reply::Saved>(ask(via, request::End{match})); },
                   limit);
}

std::vector<MatchEnding> Stage::endings(Node via) {
  return std::get<reply::Endings>(ask(via, request::Endings{})).endings;
}

std::int64_t Stage::longest_wait_ms(Duration span) {
  for (Guest& guest : guests) guest.forget_waits();
  run_for(span);
  return to_ms(std::ranges::max_element(guests, {}, &Guest::longest_wait)->longest_wait());
}

}  // namespace tw::sim
