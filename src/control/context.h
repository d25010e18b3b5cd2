// What the parts of the control plane share: the time, the mesh, and their ways to the network and disk.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "base/token_bucket.h"
#include "control/control_plane.h"
#include "control/joining/envelope.h"
#include "control/messages.h"
#include "control/results/homes.h"
#include "trunk/trunks.h"

namespace tw::control {

/// How often each part looks at its timers.
inline constexpr Duration kBeat = 25ms;

/// How long we remember a relay whose datagrams the trunks refuse. It is longer than the turn between two
/// probes from one relay in the largest mesh.
inline constexpr Duration kRefusedPeerLife = 2min;

/// Of each part's repeats, each of which goes to every home of a match. On a network that is losing them,
/// more would only keep it so.
inline constexpr Rate kRepeatRate{150, 500};

class Context {
 public:
  /// Beyond this many waiting jobs, new ones fail at once: a slow disk costs bounded memory.
  static constexpr std::size_t kJobsMax = 8192;

  using Then = std::function<void(store::Answer)>;

  Context(const ControlPlane::Settings& settings, const std::shared_ptr<const Mesh>& first_mesh,
          GameList first_games, ControlHost& its_host, Instant start);

  /// With the formats that we write and read, which no file decides.
  void take_mesh(std::shared_ptr<const Mesh> next);
  /// One for ourselves waits in `to_self`.
  void send(RelayId to, const Message& message);
  /// Outside the trunks.
  void post(const Address& to, joining::Message message, Question question = 0) {
    joining::post({question, mesh->secret, std::move(message)}, to, random, host);
  }
  /// `then` gets the answer later, or at once if the disk is too far behind.
  void on_disk(store::Task task, Then then);
  void finish(store::Outcome outcome);
  /// Once a beat. A disk that hangs fails no job, so its silence is timed.
  void time_disk();

  [[nodiscard]] Question new_question() { return next_question_++; }
  [[nodiscard]] const Relay& me() const { return *mesh->find(self); }
  [[nodiscard]] const joining::Member& as_member() const { return as_member_; }
  [[nodiscard]] std::string name_of(RelayId id) const;
  [[nodiscard]] std::vector<reply::Seat> seats_of(std::span<const RelayId> ids) const;
  /// With another such relay, we could save, deny and found matches by a mesh file that the rest have left.
  [[nodiscard]] bool may_be_removed() const { return removed || listing_in_doubt || custody.is_going_back(); }
  [[nodiscard]] const std::string& store_trouble() const { return store_trouble_; }

  const RelayId self;
  ControlHost& host;
  std::shared_ptr<const Mesh> mesh;
  GameList games;
  std::set<GameVersion> games_in_play;  ///< Those that our shards have seats of.
  /// Each is all that the mesh file has left of the relays in the tickets of some match that we lead.
  std::vector<RelayId> last_ways_back;
  Homes homes;
  Custody custody;
  Calendar calendar;
  Disks disks;
  Random random;
  const std::uint64_t run;  ///< Differs for each run of the process.
  Trunks trunks;
  Instant now;
  bool draining = false;
  /// The drain has begun to account for our disk, which must take nothing more.
  bool handing_over = false;
  /// It has been told of the joined relays that came before it. Until then it offers no game, since two seats
  /// that know nothing of each other could not elect an authority.
  bool acquainted = !is_joined(self);
  /// The mesh has gone on without us, so nobody will look on our disk. See Removal.
  bool removed = false;
  /// We have restarted or hung, and not every relay has had its chance to tell us so since.
  bool listing_in_doubt = false;
  bool rehoming = false;        ///< See recording::Mender.
  bool mesh_is_partial = true;  ///< See MeshView::is_partial.
  reply::Status::Counters counters;
  std::deque<Message> to_self;

 private:
  joining::Member as_member_ = joining::Member::of(me(), *mesh);
  struct Waiting {
    std::uint64_t number = 0;
    bool writes = false;
    Then then;
  };

  void note_write(const store::Answer& answer);

  Question next_question_;
  Bytes scratch_;
  std::deque<Waiting> jobs_;  ///< Outcomes come in this order.
  std::uint64_t next_job_ = 1;
  Duration disk_silent_for_{};  ///< In beats, so that a pause of our own does not count.
  std::string store_trouble_;
  Instant trouble_logged_at_ = kLongAgo;
};

/// The stored form of a result, which carries a version.
Bytes pack_result(const MatchResult& result);
std::optional<MatchResult> unpack_result(ByteView packed);

}  // namespace tw::control
