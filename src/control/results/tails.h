// A recording's tail is those of its pieces that are not yet on two sites when its result is saved. They
// travel with the result, and a disk takes both in one transaction, so no crash leaves a result without them.
// They stay beside the results only until the outbox has placed them.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/peers/detours.h"
#include "recording/outbox.h"

namespace tw::control {

class Tails {
 public:
  /// Of one that travels. It is over two seconds of the busiest match.
  static constexpr std::size_t kBytesMax = 768U << 10;
  /// Of results that wait for their tails. One that is dropped will be sent again.
  static constexpr std::size_t kEarlyMax = 256;

  /// A tail may never arrive: trunks can lose what is as large as a piece, and homes can be short of memory.
  enum class Haste : std::uint8_t {
    kNone,
    kOverdue,      ///< Our own disk takes the tail. Once it has, the result goes alone.
    kResultFirst,  ///< It has had its time, so homes take the result whatever became of the tail.
  };

  /// Gets a result that another relay wants kept, with its tail.
  using Take = std::function<void(RelayId from, store::Put put)>;

  Tails(Context& context, Detours& detours, recording::Outbox& outbox, Take take)
      : context_(context), detours_(detours), outbox_(outbox), take_(std::move(take)) {}

  [[nodiscard]] std::vector<recording::Piece> of(const MatchId& match);
  void send(const std::vector<RelayId>& homes, const store::Copy& copy, Haste haste);

  void on(recording::Piece piece);
  void on(RelayId from, Keep keep);

  /// Context::on_disk() for a Put or a PutAll.
  void write(auto put, const Context::Then& then) {
    Context::Then noted = noting(put.tail, then);
    context_.on_disk(std::move(put), std::move(noted));
  }

  /// Once, with what an earlier run left on the disk.
  void recall(std::vector<recording::Piece> pieces);
  void beat();
  /// Whether our disk may have a piece that no relay which stays has taken.
  [[nodiscard]] bool may_have_last_copy() const;

 private:
  /// Has our own disk take the pieces, and removes those that it has.
  void leave_here(std::vector<recording::Piece>& tail);
  [[nodiscard]] Context::Then noting(const std::vector<recording::Piece>& tail, Context::Then then);

  Context& context_;
  Detours& detours_;
  recording::Outbox& outbox_;
  Take take_;
  std::deque<std::pair<RelayId, Keep>> early_;
  /// The matches that may have a tail on our disk, and the pieces that are known to be there.
  std::map<MatchId, std::set<recording::Label>> written_;
  std::set<MatchId> leaving_;  ///< Those that leave_here() is writing.
};

}  // namespace tw::control
