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
  /// Over two seconds of the busiest match. No disk is taking the pieces of a longer one.
  static constexpr std::size_t kBytesMax = 768U << 10;
  /// Of results that wait for their tails. One that is dropped will be sent again.
  static constexpr std::size_t kEarlyMax = 256;

  /// Gets a result that another relay wants kept, with its tail.
  using Take = std::function<void(RelayId from, store::Put put)>;

  Tails(Context& context, Detours& detours, recording::Outbox& outbox, Take take)
      : context_(context), detours_(detours), outbox_(outbox), take_(std::move(take)) {}

  [[nodiscard]] std::vector<recording::Piece> of(const MatchId& match);
  /// For a result that is overdue, perhaps because the trunks lose what is as large as a piece. Our own disk
  /// takes the tail instead. Returns those of its pieces that are not there yet.
  [[nodiscard]] std::vector<recording::Piece> leave_here(const MatchId& match);
  void send(RelayId home, const store::Copy& copy, const std::vector<recording::Piece>& tail,
            bool also_round);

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
  [[nodiscard]] Context::Then noting(const std::vector<recording::Piece>& tail, Context::Then then);

  Context& context_;
  Detours& detours_;
  recording::Outbox& outbox_;
  Take take_;
  std::deque<std::pair<RelayId, Keep>> early_;
  /// The matches that may have a tail on our disk, and the pieces that are known to be there.
  std::map<MatchId, std::set<recording::Label>> written_;
};

}  // namespace tw::control
