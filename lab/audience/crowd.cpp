#include "lab/audience/crowd.h"

#include "lab/shaping/shaper.h"
#include "net/clock.h"
#include "tidewater/spectator.h"

namespace tw::lab {
namespace {

constexpr Duration kArrivalSpread = 1s;
constexpr Duration kSleepMax = 100ms;

std::int64_t in_ns(Instant at) {
  return at.time_since_epoch().count();
}

}  // namespace

struct Crowd::Spectator {
  Crowd& crowd;
  MatchId match;
  HostNumber host;
  City city;
  Shaper up;
  Shaper down;
  Instant opened;
  Visit visit;
  std::unique_ptr<tw_spectator, void (*)(tw_spectator*)> client{nullptr, tw_spectator_close};
  Instant alarm = kNever;
  Instant state_at = kNever;
  std::uint32_t view_bytes = 0;

  [[nodiscard]] tw_spectator_status status() const {
    tw_spectator_status status{};
    tw_spectator_get_status(client.get(), &status);
    return status;
  }

  static void send(void* raw, std::uint32_t /*via*/, const tw_address* to, const std::uint8_t* data,
                   std::uint32_t size) {
    Spectator& self = *static_cast<Spectator*>(raw);
    const Address address{std::to_array(to->ip), to->port};
    if (const std::optional<RelayNumber> relay = self.crowd.finder_.at(address))
      self.crowd.carry(self, {self.host, true, address, *relay}, {data, size}, net::now());
  }

  void note_state(Instant now, bool timed) {
    if (!visit.first_state) {
      visit.first_state = now - opened;
      view_bytes = status().view_bytes;
    } else if (timed) {
      ++visit.states;
      visit.watched += now - state_at;
      visit.longest_wait = std::max(visit.longest_wait, now - state_at);
    }
    state_at = now;
  }
};

Crowd::Crowd(const Setting& setting, std::uint64_t seed)
    : setting_(setting), finder_(setting.mesh), dice_(seed), spectators_(1), line_(net::now()) {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

Crowd::~Crowd() = default;

std::vector<Crowd::Departure> Crowd::take_departures() {
  std::vector<Departure> departures;
  for (auto& news : departures_.take()) {
    if (const auto* const error = std::get_if<std::exception_ptr>(&news)) std::rethrow_exception(*error);
    departures.push_back(std::get<Departure>(std::move(news)));
  }
  return departures;
}

CarrierFigures Crowd::stop() {
  thread_ = {};
  for (const auto& socket : sockets_) figures_.dropped += socket->dropped();
  return figures_;
}

void Crowd::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lab-spectators");
  net::use_precise_timers();
  try {
    while (!stop.stop_requested()) turn();
  } catch (...) {
    departures_.post(std::current_exception());
  }
  figures_.cpu_time = net::thread_cpu_time();
}

void Crowd::turn() {
  const Instant due = line_.next_release();
  net::sleep_until(due);
  setting_.weather.refresh(outlook_);
  take_in();
  line_.release(net::now(),
                [this](Instant at, const Packet& packet, ByteView bytes) { deliver(at, packet, bytes); });
  for (const auto& socket : sockets_) socket->flush();
  if (outlook_.timed) figures_.late_ms.add(in_ms(net::now() - due));

  for (auto& order : orders_.take()) {
    if (auto* const admission = std::get_if<Admission>(&order)) {
      seat(*admission, net::now());
      continue;
    }
    for (const auto& spectator : spectators_) {
      if (spectator && spectator->match == std::get<MatchId>(order)) release(*spectator);
    }
  }
}

void Crowd::seat(Admission& admission, Instant now) {
  const SpectatorKind& kind = *admission.kind;
  for (const std::string& ticket : admission.tickets) {
    if (free_hosts_.empty()) {
      if (spectators_.size() > UINT16_MAX)
        throw std::runtime_error("the lab has too many spectators at once");
      free_hosts_.push_back(static_cast<HostNumber>(spectators_.size()));
      spectators_.emplace_back();
    }
    const HostNumber host = free_hosts_.front();
    free_hosts_.pop_front();
    if (host / BotSockets::kRoomMin == sockets_.size()) sockets_.push_back(open_bot_sockets(setting_.prefix));

    const Duration phase = draw_trace_phase(kind.link, dice_);
    const Instant opened = now + dice_.between({}, kArrivalSpread);
    spectators_[host] =
        std::make_unique<Spectator>(Spectator{*this,
                                              admission.match,
                                              host,
                                              dice_.pick(kind.cities, &Lobby::Home::weight).city,
                                              {kind.link, dice_.next(), now, phase, Direction::kUp},
                                              {kind.link, dice_.next(), now, phase, Direction::kDown},
                                              opened,
                                              {.kind = &kind, .watching = {kind.delay_s, kind.audience}}});
    Spectator& spectator = *spectators_[host];
    const tw_transport transport{&spectator, 1, Spectator::send};
    const tw_client_options options{ticket.c_str(), &transport};
    tw_error error{};
    spectator.client.reset(tw_spectator_open(&options, &error));
    if (!spectator.client) throw std::runtime_error(std::string("a spectator's ticket: ") + error.message);
    tw_spectator_understand(spectator.client.get(), nullptr, 0, UINT32_MAX);  // It only compares views.
    line_.push(spectator.alarm = opened, {host});
  }
}

void Crowd::take_in() {
  for (const auto& socket : sockets_) {
    for (std::size_t count = BotSockets::kBatch; count >= BotSockets::kBatch;) {
      const std::span<const BotSockets::Datagram> batch = socket->receive();
      count = batch.size();
      for (const BotSockets::Datagram& datagram : batch) {
        const std::optional<RelayNumber> relay = finder_.at(datagram.from);
        if (relay && datagram.to < spectators_.size() && spectators_[datagram.to] && !datagram.bytes.empty())
          carry(*spectators_[datagram.to], {datagram.to, false, datagram.from, *relay}, datagram.bytes,
                datagram.arrival);
      }
    }
  }
}

void Crowd::carry(Spectator& spectator, const Packet& packet, ByteView bytes, Instant sent) {
  if (outlook_.timed && spectator.visit.first_state)
    (packet.up ? spectator.visit.up_bytes : spectator.visit.down_bytes) += bytes.size();
  const auto blocks = [&](const Strike& strike) {
    return packet.up ? strike.blocks_players_to(packet.relay) : strike.blocks_players_from(packet.relay);
  };
  const std::optional<Instant> left =
      packet.up ? sent : cross(setting_.weather.line_from(packet.relay), sent, bytes.size());
  if (!left || std::ranges::any_of(outlook_.strikes, blocks)) return;
  const Scenario& scenario = setting_.scenario;
  const Duration distance = scenario.geography.round_trip(spectator.city, scenario.city_of(packet.relay)) / 2;
  for (const Instant at : (packet.up ? spectator.up : spectator.down).pass(*left, bytes.size())) {
    if (!line_.push(at + distance, packet, bytes)) ++figures_.dropped;
  }
}

void Crowd::deliver(Instant at, const Packet& packet, ByteView bytes) {
  if (packet.up) {
    if (clears_line(setting_.weather.line_to(packet.relay), line_, packet, bytes, figures_))
      sockets_[packet.host / BotSockets::kRoomMin]->send(packet.host, packet.relay_address, bytes);
    return;
  }
  Spectator* const spectator = spectators_[packet.host].get();
  if (spectator == nullptr || (bytes.empty() && at != spectator->alarm)) return;
  const Instant now = net::now();
  if (bytes.empty()) {
    spectator->alarm = kNever;
    tw_spectator_update(spectator->client.get(), in_ns(now));
  } else {
    tw_spectator_receive(spectator->client.get(), in_ns(now), bytes.data(),
                         static_cast<std::uint32_t>(bytes.size()));
  }
  poll(*spectator, now);
}

void Crowd::poll(Spectator& spectator, Instant now) {
  Visit& visit = spectator.visit;
  for (tw_event event; tw_spectator_poll(spectator.client.get(), &event) != 0;) {
    if (event.kind == TW_EVENT_CONFIRMED) spectator.note_state(now, outlook_.timed);
    visit.watching.diary.write_event(now, event, spectator.view_bytes);
    if (event.kind == TW_EVENT_GAP && event.gap.from != 0) ++visit.gaps;
    if (event.kind != TW_EVENT_CLOSED) continue;
    if (event.closed.cause == TW_CLOSE_NO_VIEW)
      throw std::runtime_error("spectators \"" + visit.kind->name + "\": " + event.closed.message);
    visit.saw_the_end = event.closed.cause == TW_CLOSE_SAVED;
    return release(spectator);
  }
  const Instant wanted{
      Duration{std::min(tw_spectator_next_call_ns(spectator.client.get()), in_ns(now + kSleepMax))}};
  if (wanted < spectator.alarm && now >= spectator.opened - kSlot)
    line_.push(spectator.alarm = wanted, {spectator.host});
}

void Crowd::release(Spectator& spectator) {
  spectator.visit.relay_changes = spectator.status().relay_changes;
  departures_.post(Departure{spectator.match, std::move(spectator.visit)});
  free_hosts_.push_back(spectator.host);
  spectators_[free_hosts_.back()].reset();
}

}  // namespace tw::lab
