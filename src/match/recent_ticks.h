// What a run of states was stepped with, kept for clients that step the game themselves.
#pragma once

#include "protocol/tick_coding.h"

namespace tw {

/// Standbys keep it too, so that after a takeover those clients need a few ticks and not a whole state.
class RecentTicks {
 public:
  explicit RecentTicks(const tw_game& table);

  /// It replaces that tick and any after it. If it follows none that is kept, it replaces them all.
  void note(const tw_tick& tick);

  /// Those after one tick and through another, each coded against the one before.
  [[nodiscard]] std::optional<ByteView> between(Tick after, Tick through) const;
  /// One of the newest, standing alone.
  [[nodiscard]] std::optional<ByteView> alone(Tick tick) const;

  /// Rises with each note().
  [[nodiscard]] std::uint32_t revision() const { return revision_; }
  /// The newest tick up to `tick` that is as it was then.
  [[nodiscard]] Tick unchanged_through(Tick tick, std::uint32_t revision) const;

 private:
  /// The bytes of one tick after another.
  struct Rows {
    struct Row {
      std::uint32_t end = 0;
      std::uint32_t revision = 0;
    };

    Tick first;
    std::vector<Row> rows;
    Bytes bytes;

    [[nodiscard]] bool has(Tick tick) const { return tick >= first && tick - first < std::ssize(rows); }
    [[nodiscard]] std::uint32_t start(Tick tick) const {
      return tick == first ? 0 : rows[tick - first - 1].end;
    }
    [[nodiscard]] ByteView span(Tick from, Tick end) const {
      return ByteView{bytes}.first(start(end)).subspan(start(from));
    }
    void write(const tw_tick& tick, std::span<const tw_input> before, std::uint32_t revision);
    void keep_about(std::size_t count);
  };

  std::size_t kept_;
  std::size_t bytes_max_;
  std::uint32_t revision_ = 0;
  Rows chained_;  ///< The first leans on nothing, so only a client that has it can go on from it.
  Rows alone_;
  TickContents before_;
};

}  // namespace tw
