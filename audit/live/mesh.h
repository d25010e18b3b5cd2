// The relays of one run, as an operator has them: a mesh file, processes, signals and data folders.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <array>
#include <filesystem>

#include "audit/live/network.h"

namespace audit {

// In a crash only the relay dies, and its watcher can say so. When its machine dies, nothing can.
enum class Death : uint8_t { kSilent, kCrash };

enum class Disk : uint8_t { kKept, kEmpty, kOld, kCorrupt };
inline constexpr std::array<const char*, 4> kDiskNames = {"kept", "empty", "old", "corrupt"};

// The steps by which the secret and the backend's token are replaced, in order.
enum class Keys : uint8_t { kOld, kNewAdded, kSwapped, kOldRemoved };

enum class Release : uint8_t { kOlder, kNewer };

// Call it from one thread only: a relay dies with the thread that started it.
class Mesh {
 public:
  // Relays run `older_program`, unless that is empty, until they are upgraded to `program`.
  Mesh(const Shape& shape, const Network& network, const std::filesystem::path& folder,
       const std::string& program, const std::string& older_program);
  Mesh(const Mesh&) = delete;
  Mesh& operator=(const Mesh&) = delete;
  ~Mesh();

  const std::string& old_token() const { return tokens_[0]; }
  const std::string& new_token() const { return tokens_[1]; }
  const std::string& read_token() const { return tokens_[2]; }
  // Its bad exits, its secrets, and what its logs could give away.
  void hand_in(Record& record) const;

  void start(uint32_t relay);
  void signal(uint32_t relay, int number) const;
  // Returns once all its threads have stopped.
  void pause(uint32_t relay) const;
  // All are struck before any is waited for.
  void kill(const std::vector<uint32_t>& relays, Death death = Death::kSilent);
  // For a relay that was asked to drain.
  bool has_exited(uint32_t relay);
  // Notes the relays that have died unasked, and starts them again.
  void revive_the_dead();

  // These two change the mesh file, and have the others reload it. A relay comes back under a new id.
  void remove(const std::vector<uint32_t>& relays);
  void add(const std::vector<uint32_t>& relays);

  void set_keys(Keys keys);
  void set_retention(Time period);
  void set_version(uint32_t version);
  // It takes effect at the relay's next start.
  void install(uint32_t relay, Release release);

  void confine(uint32_t relay, const cpu_set_t& cpus) const;
  void set_disk_full(uint32_t relay, bool full) const;
  // These two want the relay stopped or paused.
  void back_up(uint32_t relay) const;
  void spoil(uint32_t relay, Disk disk, Dice& dice) const;

 private:
  std::filesystem::path path_of(uint32_t relay, const char* name) const;
  std::string keys_text() const;
  void publish_file(const std::vector<uint32_t>& without = {});
  std::optional<int> exit_status(uint32_t relay);

  Shape shape_;
  const Network& network_;
  std::filesystem::path folder_;
  std::array<std::string, 2> secrets_;
  std::array<std::string, 3> tokens_;
  Keys keys_ = Keys::kOld;
  std::string game_options_;
  Time retention_ = kNever;
  int64_t expired_through_ = 0;
  uint32_t version_ = 0;  // 0 leaves the line out.
  std::string program_;
  std::string older_program_;
  std::vector<std::string> programs_;
  std::vector<uint32_t> ids_;  // The relay's number plus one, modulo kRelaysMax.
  std::vector<pid_t> pids_;    // 0 while a relay is down.
  std::vector<std::string> bad_exits_;
};

}  // namespace audit
