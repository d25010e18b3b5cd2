// What the work for spectators needs from the shard that it runs in.
#pragma once

#include <deque>

#include "group/log.h"
#include "mesh/mesh.h"
#include "spectate/letters.h"

namespace tw::spectate {

/// What a seat holds that is committed, whether or not it leads.
struct SeatView {
  const MatchSpec& spec;
  const Replica& replica;
  LogIndex replayed;  ///< The last record in `replica`.
  const Log& log;
};

class Venue {
 public:
  virtual ~Venue() = default;

  virtual Instant now() = 0;
  /// Sends what the outlet holds.
  virtual void flush() = 0;
  /// It leaves with the shard's next beat, among the players' traffic.
  virtual void send(RelayId to, const MatchId& match, ByteView letter) = 0;
  /// Asks the homes where a match is, or how it ended.
  virtual void seek(const MatchId& match) = 0;

  [[nodiscard]] virtual const MeshView& view() const = 0;
  [[nodiscard]] virtual bool draining() const = 0;
  [[nodiscard]] virtual std::shared_ptr<const Game> game(const GameVersion& version) const = 0;
  [[nodiscard]] virtual std::optional<SeatView> seat(const MatchId& match) = 0;
};

/// Letters that wait for spare time. One that a relay sends to itself takes the same way.
class Mail {
 public:
  static constexpr std::size_t kLettersMax = 8192;
  static constexpr std::size_t kBytesMax = 4 << 20;

  struct Delivery {
    RelayId from{};
    Bytes letter;
  };

  explicit Mail(Venue& venue) : venue_(venue) {}

  void send(RelayId to, const Letter& letter) {
    if (to != venue_.view().self) return venue_.send(to, letter.showing.match, encoder_(letter));
    (void)put(to, encoder_(letter));
  }

  /// False if there is no room.
  [[nodiscard]] bool put(RelayId from, ByteView letter) {
    if (waiting_.size() == kLettersMax || bytes_ + letter.size() > kBytesMax) return false;
    bytes_ += letter.size();
    waiting_.push_back({from, {letter.begin(), letter.end()}});
    return true;
  }

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  Delivery take() {
    Delivery first = std::move(waiting_.front());
    waiting_.pop_front();
    bytes_ -= first.letter.size();
    return first;
  }

 private:
  Venue& venue_;
  Encoder encoder_;
  std::deque<Delivery> waiting_;
  std::size_t bytes_ = 0;
};

}  // namespace tw::spectate
