// Real control planes on the simulator's timeline, with a fake network and disks. Matches are only entries in
// a table (see MockShards), so a thousand relays at launch load fit on one core.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "control/control_plane.h"
#include "lab/mock_mesh/mock_shards.h"
#include "lab/scenario/geography.h"
#include "lab/shaping/dice.h"
#include "lab/sim/time/timeline.h"
#include "store/memory_store.h"

namespace tw::lab {

/// An id that looks random.
inline MatchId numbered_match(std::uint64_t number) {
  MatchId match;
  const std::array<std::uint64_t, 2> words{scatter(number), scatter(~number)};
  std::memcpy(match.bytes.data(), words.data(), sizeof words);
  return match;
}

inline request::Create with_key(request::Create create, std::uint64_t number) {
  request::Create::Once once;
  std::copy_n(numbered_match(~number).bytes.rbegin(), once.key.size(), once.key.begin());
  create.once = once;
  return create;
}

class MockMesh {
 public:
  struct SitePlan {
    std::string city;
    std::size_t relays = 1;
    std::uint8_t threads = 1;
    std::size_t entries = 0;  ///< Relays that hold no seats, after the others.
    std::size_t joined = 0;   ///< After those. They are in mesh(), but in no relay's file.
    bool joined_are_entries = false;
  };

  /// One machine. Tests set its fields to inject faults.
  struct Machine {
    std::unique_ptr<ControlPlane> plane;  ///< Null while it is down.
    std::shared_ptr<const Mesh> mesh;
    GameList games;
    Formats reads = kOurFormats;  ///< By the release that it runs from its next start.
    /// For builds that it has fetched. If unset, loading never ends.
    std::function<LoadedGame(const Bytes& image, const std::string& options)> load;
    MemoryStore disk;
    Duration disk_delay = 2ms;
    Duration calendar_error{};
    Duration outcome_wait{};         ///< Its disk's outcomes were dated this long before they are read.
    bool cut_off = false;            ///< From other relays, both ways.
    bool mute = false;               ///< What it sends is lost.
    std::set<RelayId> out_of_reach;  ///< What it sends to these is lost.
    Instant paused_until = kLongAgo;

    std::uint64_t datagrams_sent = 0;
    std::uint64_t bytes_sent = 0;
    Duration cpu{};  ///< Real time spent in its control plane, the fake network's share included.
  };

  /// Starts every relay. Their ids count from 1, in the order of the plan.
  explicit MockMesh(const std::vector<SitePlan>& plan, std::uint64_t seed = 1,
                    Geography geography = Geography::modelled(), std::uint8_t seats = 3);
  ~MockMesh();

  [[nodiscard]] Instant now() const { return timeline_.now(); }
  [[nodiscard]] const Mesh& mesh() const { return *mesh_; }
  [[nodiscard]] Machine& machine(RelayId id);
  [[nodiscard]] MockShards& shards() { return shards_; }
  [[nodiscard]] RelayId relay_at(std::string_view city, std::size_t nth = 0) const;
  [[nodiscard]] const std::string& site_of(RelayId id) const {
    return mesh_->sites[mesh_->find(id)->site].name;
  }
  /// Whether both are running and each can hear the other.
  [[nodiscard]] bool in_touch(RelayId a, RelayId b);

  void run_for(Duration duration) { timeline_.run_until(now() + duration); }
  /// Returns how long it took for `done` to hold, or nothing if it did not within `limit`.
  std::optional<Duration> run_until(const std::function<bool()>& done, Duration limit);

  void ask(RelayId via, Request request, std::function<void(Reply)> then);
  /// Runs until the reply comes.
  Reply ask(RelayId via, Request request);
  /// A request for players who all live in one city.
  [[nodiscard]] request::Create lobby_in(std::string_view city, std::size_t players = 2) const;

  void kill(RelayId id);
  void start(RelayId id);
  /// Makes a new mesh file, in which relays keep their ids by name, and starts those that it adds. The
  /// others load it when told to.
  void rewrite_mesh(const std::vector<SitePlan>& plan);
  void rewrite_retention(std::uint32_t retention_s);
  void limit_a_token();
  /// As an operator would: offers the file to these relays, or tries to start those that are down, and adds
  /// the line that they ask for.
  void add_expired_through(const std::vector<RelayId>& relays);
  /// Leaves the plain date in that line.
  void drop_expiry_check();
  void rewrite_founded(bool founded);
  void rewrite_line(Format line);
  std::optional<Refusal> offer_mesh(RelayId id, bool given_up = false);
  /// The relay must take it.
  void reload(RelayId id);
  /// Over all relays, since the start.
  [[nodiscard]] std::uint64_t bytes_sent() const;
  /// Passes a report from a relay's shard to its control plane.
  void report(RelayId id, PortIndex port, Report report);

  double loss = 0;
  Duration jitter = 1ms;
  std::function<void(ByteView datagram)> on_send;

 private:
  class Host;

  /// Calls the relay's control plane at that time, unless this run of it has ended.
  void visit(Host& host, Instant when, std::function<void(ControlPlane&)> call);
  void carry(Host& from, const Address& to, Bytes datagram);
  void run_shards();

  Geography geography_;
  Dice dice_;
  sim::Timeline timeline_{nullptr};
  std::shared_ptr<const Mesh> mesh_;
  GameList games_;
  std::map<std::string, RelayId> ids_;
  std::map<RelayId, std::unique_ptr<Host>> hosts_;  ///< By number, which is also the port.
  std::map<RequestId, std::function<void(Reply)>> waiting_;
  RequestId next_request_ = 1;
  MockShards shards_{*this};
};

}  // namespace tw::lab
