#include "gateway/connections.h"

#include "gateway/connection.h"

namespace tw::gateway {
namespace {

using net::network_of;

constexpr Rate kOpeningsPerNetwork{20, 64};
/// For each destination. It is a fraction of a direct sender's share, since one can use many gateways'
/// threads.
constexpr Rate kHellosPerNetwork{5, 20};
/// The rest is for the players of another gateway that dies, whose tunnels here are open but idle.
constexpr double kBusyMax = 0.6;
constexpr std::size_t kOriginBytesShown = 100;

}  // namespace

Connections::Connections(Shared& shared, Limits limits)
    : shared_(shared),
      limits_(limits),
      openings_(kOpeningsPerNetwork, Random(fresh_secret())()),
      hellos_(kHellosPerNetwork, Random(fresh_secret())()) {}

Connections::~Connections() = default;

bool Connections::make_room(const Address& from) {
  const bool is_modest = openings_.take(network_of(from), shared_.now);
  const std::size_t spare_room = limits_.with_spares - std::min(tunnels_.size(), limits_.with_spares);
  if (pending_.size() - std::min(spares_, spare_room) < limits_.pending) return true;
  ++shared_.figures.refused;
  if (!is_modest) return false;
  std::vector<Connection*> exposed;
  std::map<Network, std::size_t> held;
  for (const auto& each : pending_) {
    if (each->is_spare() && spares_ <= spare_room) continue;
    exposed.push_back(each.get());
    ++held[network_of(each->from_)];
  }
  (*std::ranges::max_element(exposed, {}, [&](const Connection* each) {
    // Players who share an address hold more than each of a flood's many addresses, but not so many.
    const std::size_t count = held[network_of(each->from_)];
    return count > limits_.pending / 8 ? count : 0;
  }))->close();
  return true;
}

bool Connections::may_greet(const Address& from, tunnel::Destination destination) {
  return hellos_.take(encode(network_of(from), destination), shared_.now);
}

void Connections::add(std::unique_ptr<Connection> connection) {
  Connection& added = *connection;
  added.place_ = pending_.insert(pending_.end(), std::move(connection));
}

/// No network gets more than it leaves to all others.
bool Connections::has_room_for(const Address& from) const {
  const auto held = tunnels_from_.find(network_of(from));
  return tunnels_.size() + (held == tunnels_from_.end() ? 0 : held->second) < limits_.tunnels;
}

std::string Connections::objection_to(const Address& from, const std::optional<std::string>& origin) const {
  const std::vector<std::string>& origins = shared_.terms.origins;
  // Browsers leave out a scheme's own port.
  const auto admits = [&](const std::string& listed) {
    return listed == origin ||
           listed == origin.value_or("") + (listed.starts_with("https:") ? ":443" : ":80");
  };
  if (origin && !origins.empty() && std::ranges::none_of(origins, admits))
    return "the mesh file's `origins` does not list " + origin->substr(0, kOriginBytesShown);
  return has_room_for(from) && shared_.figures.busy < kBusyMax ? "" : "the gateway is full";
}

bool Connections::promote(Connection& connection) {
  if (!has_room_for(connection.from_)) return false;
  --spares_;
  tunnels_.splice(tunnels_.end(), pending_, connection.place_);
  ++tunnels_from_[network_of(connection.from_)];
  return true;
}

void Connections::retire(Connection& connection) {
  closed_.splice(closed_.end(), connection.is_tunnel() ? tunnels_ : pending_, connection.place_);
  if (connection.is_spare()) --spares_;
  const Network network = network_of(connection.from_);
  if (connection.is_tunnel() && --tunnels_from_[network] == 0) tunnels_from_.erase(network);
}

void Connections::sweep() {
  closed_.clear();
}

void Connections::review(bool offer_changed) {
  for (auto* const list : {&pending_, &tunnels_}) {
    for (auto next = list->begin(); next != list->end();) (*next++)->review(offer_changed);
  }
  shared_.figures.pending = pending_.size();
  shared_.figures.tunnels = tunnels_.size();
}

void Connections::close_all() {
  for (auto* const list : {&pending_, &tunnels_}) {
    while (!list->empty()) list->front()->close();
  }
}

}  // namespace tw::gateway
