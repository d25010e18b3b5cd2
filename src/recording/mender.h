// Makes second copies again, after a home has lost, refused or evicted pieces, or the homes have moved.
//
// When a relay comes back, stays away for long, or says that its disk fails or is short of pieces, every
// other sweeps the recordings that it holds and that relay is a home of.
#pragma once

#include "recording/eviction_check.h"

namespace tw::recording {

class Mender {
 public:
  Mender(Host& host, Outbox& outbox, const EvictionCheck& eviction_check, Figures& figures)
      : host_(host), outbox_(outbox), eviction_check_(eviction_check), figures_(figures) {}

  /// The relay may have lost anything.
  void doubt(RelayId relay);
  void homes_changed();

  /// Since a doubt, it has yet to make all the second copies that it can.
  [[nodiscard]] bool is_catching_up() const { return catching_up_ && figures_.usage.recordings > 0; }
  /// Likewise since a change of homes, so a removed relay may have left it last copies. Or since its start,
  /// which such a change may have come before. A file that has yet to be read may hold anything.
  [[nodiscard]] bool is_rehoming() const {
    return rehoming_ && (figures_.usage.recordings > 0 || !has_read_file());
  }
  /// What a relay last said of its own is_rehoming().
  void hear(RelayId from, bool rehoming);
  /// We have, and no other relay is rehoming.
  [[nodiscard]] bool is_caught_up() const { return !is_catching_up() && others_rehoming_.empty(); }
  /// The relays that are down, and keep it from that.
  [[nodiscard]] std::set<RelayId> awaited() const;

  void on(RelayId from, Lost lost);
  void on(const Listed& listed);
  void beat();
  /// In its place, once the relay drains. It is still rehoming if it was, since the drain may not finish.
  void stand_down();

  std::optional<Sweep> sweep;

 private:
  [[nodiscard]] bool has_news() const;
  /// Since the start, and since the file was last set aside or damaged. A joined relay has none.
  [[nodiscard]] bool has_read_file() const {
    return losses_when_read_ == figures_.usage.losses || is_joined(host_.self());
  }
  void read_file();
  void queue_sweep(RelayId doubted);
  void confess();
  void count_absences();
  void begin_sweep();
  void end_sweep();

  Host& host_;
  Outbox& outbox_;
  const EvictionCheck& eviction_check_;
  Figures& figures_;
  std::set<RelayId> doubted_;  ///< For the next sweep.
  Instant sweep_at_ = kNever;
  std::set<MatchId> unfinished_;  ///< Left by sweeps that copied something, or met silence.
  std::size_t retried_ = 0;       ///< How many of those the sweep under way has, if that is its job.
  Instant retry_at_ = kNever;
  std::set<RelayId> awaited_;  ///< As in Sweep::Tally.
  std::uint64_t own_losses_ = 0;
  bool dated_ = false;
  bool owes_sweep_ = false;  ///< None has begun since the last call of doubt().
  bool catching_up_ = false;
  bool rehoming_ = true;
  std::set<RelayId> others_rehoming_;
  std::optional<std::uint64_t> losses_when_read_;
  std::optional<Question> reading_;  ///< Our own disk answers every question, in the end.
  Instant read_at_ = kLongAgo;

  std::map<RelayId, Instant> lost_since_;
  std::set<RelayId> gone_;
  std::set<RelayId> failing_;
  Instant count_at_ = kLongAgo;

  std::map<RelayId, Question> losses_heard_;
  Figures told_;  ///< As they were at the last confession.
  Instant routine_news_at_ = kLongAgo;
  Lost confession_;
  int confessions_owed_ = 0;
  Instant confess_at_ = kLongAgo;
};

}  // namespace tw::recording
