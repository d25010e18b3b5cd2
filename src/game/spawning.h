// What a relay and the spawner of one of its builds agree on.
//
// The spawner is started with the game's options as its argument. It loads the module and sends one Greeting.
// Then each message that it gets, a Tenancy with ChildFiles attached, has it fork a child.
#pragma once

#include <cstdint>
#include <string>

namespace tw::spawning {

inline constexpr const char* kProgramName = "tw-spawner";
/// What a child may map beyond what the game had once it was loaded.
inline constexpr std::size_t kGrowthBytesMax = std::size_t{1} << 30;

/// The spawner's descriptors. A lifeline is the reading end of a pipe: the kernel kills whoever holds it when
/// the relay's end closes. What the module writes to standard error as it loads goes to kLoadingOutput.
enum : int { kSocket = 3, kLifeline, kModule, kLoadingOutput, kProgram, kFirstUnused };

struct Greeting {
  std::string refusal;  ///< If it is not empty, the rest means nothing.
  std::string name;
  std::uint32_t abi = 0;
  std::uint32_t players_max = 0;
  std::uint32_t tick_rate = 0;
  std::uint32_t state_bytes = 0;
  std::uint32_t view_bytes = 0;
  std::uint32_t view_scope = 0;
  std::uint32_t dialect = 0;
  bool has_public_view = false;
  bool marks_writes = false;
  bool shares_world = false;
  bool can_share = false;  ///< As far as loading shows, its matches can share a process.
  std::uint64_t loading_bytes =
      0;  ///< The memory that each child takes, if each must load the module itself.

  void fields(auto& io) {
    io(refusal, name, abi, players_max, tick_rate, state_bytes, view_bytes, view_scope, dialect,
       has_public_view, marks_writes, shares_world, can_share, loading_bytes);
  }
};

enum class Tenancy : std::uint8_t {
  kShared,
  kAlone,
  kSuspect,  ///< Alone, and with checks that would be too slow for every match.
};

struct ChildFiles {
  int mailbox = -1;
  int bell = -1;  ///< An eventfd. The relay adds one more than the bytes that it has put in the mailbox.
  int notices = -1;
  int lifeline = -1;
};

}  // namespace tw::spawning
