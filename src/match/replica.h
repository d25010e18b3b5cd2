// A match as of one record: its ledger, and the game's state at the seal.
#pragma once

#include <functional>

#include "match/hosted_states.h"
#include "match/ledger.h"

namespace tw {

/// Applies a record's entries, and leaves its ticks to be sealed. Nothing if it is malformed.
[[nodiscard]] std::optional<Summary> read_record(Ledger& ledger, ByteView payload,
                                                 Ledger::Bookmark* bookmark = nullptr);

struct Replica {
  Ledger ledger;
  /// Reading it may fetch it from its host.
  mutable HostedStates state;
  /// The state has matched every hash in the log. If not, the ledger is still right but for its events.
  bool fit = true;

  /// Applies the next record as a standby does: it steps sealed ticks only, and so never rewinds.
  /// Returns the steps taken, or nothing if the record is malformed or the host cannot run the game.
  /// `stepped` is called after each, before the record's hash has been compared.
  [[nodiscard]] std::optional<std::int64_t> replay(const HostedGame& game, ByteView payload,
                                                   const std::function<void()>& stepped = {});

  void fields(auto& io) {
    const ByteView bytes = state.state().value_or(ByteView{});
    Bytes plain(bytes.begin(), bytes.end());
    io(ledger, plain, fit);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) state = std::move(plain);
  }
};

/// Replica::replay() for several records, whose steps share a job. Until it is finished, the replica's ledger
/// is ahead of its state, and nothing else may use either.
class RecordBatch {
 public:
  /// More are stepped in several jobs, and none after the one in which a state differs.
  static constexpr std::int64_t kStepsPerJob = 32;

  RecordBatch(Replica& replica, const HostedGame& game, bool may_be_taken_back = false);

  [[nodiscard]] bool read(ByteView payload, const std::function<void()>& stepped = {});
  /// After the last record, puts the steps in the host's next batch. It need not be called.
  void queue();
  /// If that job found no time for all its steps, forgets the records and returns how many steps it made. The
  /// first records must then be read again, until they have at least as many.
  [[nodiscard]] std::optional<std::int64_t> cut_short();
  [[nodiscard]] Replica& replica() const { return replica_; }
  [[nodiscard]] bool finish() { return step({}, true); }
  [[nodiscard]] std::int64_t steps() const { return replica_.ledger.sealed() - first_; }
  /// It has failed because the host cannot run the game just now.
  [[nodiscard]] bool lacks_process() const { return lacks_process_; }
  /// After that, leaves the replica as it was before the first record.
  void take_back();

 private:
  struct Sealed {
    std::vector<tw_presence> presence;
    std::optional<std::uint32_t> hash{};  ///< If it is its record's last.
    std::optional<entry::Passed> passed{};
  };

  void seal_next(const Summary& summary);
  bool step(const std::function<void()>& stepped, bool is_last);
  bool agrees(const Sealed& sealed, std::uint32_t hash);

  Replica& replica_;
  Tick first_;
  std::unique_ptr<Ledger::Bookmark> ledger_before_;
  std::unique_ptr<HostedStates> state_before_;  ///< A single job that fails needs none.
  bool lacks_process_ = false;
  std::vector<Sealed> unstepped_;
  entry::Passed passed_;
};

[[nodiscard]] std::uint64_t hash_of_outcome(const std::string& outcome);

/// `ledger` has its outcome.
MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger);

}  // namespace tw
