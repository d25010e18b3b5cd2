// A recording's bytes, as docs/recordings.md gives them: a file is a header, then sections, each after its
// length. A section is one Zstandard frame with a checksum. Homes store the same frames.
#pragma once

#include <memory>
#include <optional>

#include "recording/terms.h"
#include "spec/match_spec.h"

struct ZSTD_CCtx_s;

namespace tw::recording {

/// Like PNG's, it does not survive a transfer that changes line ends.
inline constexpr std::array<std::uint8_t, 8> kMagic{0x89, 'T', 'W', 'R', '\r', '\n', 0x1a, '\n'};
/// Of the file and of each section, since a match can outlast an upgrade. It covers the payloads of records
/// and hash_state() too.
inline constexpr std::uint8_t kFormatVersion = 1;
/// Of a section, whether compressed or not.
inline constexpr std::size_t kSectionBytesMax = 64 * 1024;
inline constexpr std::size_t kSectionLengthBytes = 4;

/// Item 0: all that a replay needs to build the first state.
struct Opening {
  std::string reference;
  std::string game_name;
  GameVersion game{};
  std::uint32_t tick_rate = 0;
  GameSetup setup;
  std::vector<std::string> player_names;
  std::uint32_t open_places = 0;

  static Opening of(const MatchSpec& spec, const Game& game);
  [[nodiscard]] MatchSpec spec() const;

  void fields(auto& io) {
    io(reference, game_name, game, tick_rate, setup, player_names);
    marked_part(io, 1, open_places != 0, open_places);
    io.require(player_names.size() == setup.players.size());
  }
};

/// What a frame holds. The version comes first, so that it can be read whatever follows.
struct Section {
  enum class Kind : std::uint8_t { kItems, kClosing, kLast = kClosing };

  Kind kind = Kind::kItems;
  MatchId match;
  Position first = 0;  ///< Of its items. For the closing, how many items the recording has.
  ByteView content;    ///< The items. Or the saved result, which a replay must arrive at.

  void fields(auto& io) {
    std::uint8_t version = kFormatVersion;
    io(version, kind, match, first, Rest{content});
  }
};

class Compressor {
 public:
  Bytes operator()(const Section& section) { return (*this)(encode_into(plain_, section)); }
  Bytes operator()(ByteView plain);

 private:
  struct Free {
    void operator()(ZSTD_CCtx_s* context) const;
  };

  std::unique_ptr<ZSTD_CCtx_s, Free> context_;  ///< Made when it is first needed.
  Bytes plain_;
};

/// Nothing if the frame is damaged, has no checksum, or would exceed kSectionBytesMax.
std::optional<Bytes> decompress(ByteView frame);

Bytes file_header();
void append_section(Bytes& file, ByteView frame);
/// Ends a file of `length` items.
void append_closing(Bytes& file, const MatchResult& result, Position length);

}  // namespace tw::recording
