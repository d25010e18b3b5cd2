// A match's traffic, put aside unopened until its next tick, or until the shard has served the ticks that are
// due.
#pragma once

#include <array>
#include <bit>
#include <new>
#include <utility>

#include "base/prefetch.h"
#include "base/received.h"
#include "tidewater/game.h"

namespace tw {

/// Inputs are judged by their arrival, and nothing comes of them or of a standby's answer before the
/// next tick. Opening them all then costs one trip to the match's memory instead of five or six.
class Inbox {
 public:
  /// Who wrote a letter: a player by its index, or else a standby.
  static constexpr std::uint8_t kFromStandby = TW_PLAYERS_MAX;

  struct Label {
    Instant arrival;
    Address from;  ///< Of a player's datagram.
    std::uint8_t size;
    std::uint8_t sender;
    bool relayed;  ///< A player's message came by a trunk, and is open already.
  };

  static constexpr std::size_t kLetterBytesMax = 255;
  static constexpr std::size_t kLettersMax = 48;

  /// Whether the match's authority can wait for its mail just now.
  bool open = false;
  /// It holds mail that cannot, and is in line to be opened.
  bool presses = false;

  /// False if it must be handled at once, after everything that is here.
  [[nodiscard]] bool put(std::uint8_t sender, const Received& letter, bool relayed = false) {
    const std::size_t size = letter.bytes.size();
    if (size > kLetterBytesMax || count_ == kLettersMax) return false;
    const std::size_t end = used_ + span_of(size);
    if (bytes_.size() < end) bytes_.resize(2 * end);
    new (&bytes_[used_]) Label{letter.arrival, letter.from, static_cast<std::uint8_t>(size), sender, relayed};
    copy_bytes(letter.bytes, &bytes_[used_ + sizeof(Label)]);
    used_ = static_cast<std::uint16_t>(end);
    ++count_;
    return true;
  }

  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] ByteView contents() const { return {bytes_.data(), used_}; }
  /// Where the next letter will go.
  void prefetch_end() const {
    const std::uintptr_t end = reinterpret_cast<std::uintptr_t>(bytes_.data()) + used_;
    prefetch_line(end);
    prefetch_line(end + kCacheLineBytes);
  }

  /// Hands each letter to `look` with its place in order of arrival. Then hands them to `take`, player by
  /// player, which is the order that the game wants its inputs in. Neither puts anything back.
  void drain(const auto& look, const auto& take) {
    std::array<std::uint16_t, 64> places;
    std::array<std::uint64_t, kFromStandby + 1> letters_of{};  // A bit for each.
    std::uint64_t senders = 0;
    const std::size_t count = std::exchange(count_, 0);
    for (std::size_t index = 0, at = 0; index < count; ++index) {
      const Label& label = label_at(at);
      places[index] = static_cast<std::uint16_t>(at);
      letters_of[label.sender] |= std::uint64_t{1} << index;
      senders |= std::uint64_t{1} << label.sender;
      look(index, label, letter_at(at));
      at += span_of(label.size);
    }
    used_ = 0;
    presses = false;
    while (senders != 0) {
      std::uint64_t& letters = letters_of[std::countr_zero(senders)];
      const std::size_t index = std::countr_zero(letters) % places.size();
      letters &= letters - 1;
      senders &= senders - (letters == 0 ? 1 : 0);
      take(index, label_at(places[index]), letter_at(places[index]));
    }
  }

 private:
  static constexpr std::size_t span_of(std::size_t size) {
    return (sizeof(Label) + size + alignof(Label) - 1) / alignof(Label) * alignof(Label);
  }
  static_assert(kLettersMax <= 64 &&
                kLettersMax * (sizeof(Label) + kLetterBytesMax + alignof(Label)) <= 0xffff);

  [[nodiscard]] const Label& label_at(std::size_t at) const {
    return *std::launder(reinterpret_cast<const Label*>(&bytes_[at]));
  }

  [[nodiscard]] ByteSpan letter_at(std::size_t at) {
    return {&bytes_[at + sizeof(Label)], label_at(at).size};
  }

  std::uint8_t count_ = 0;
  std::uint16_t used_ = 0;
  Bytes bytes_;
};

}  // namespace tw
