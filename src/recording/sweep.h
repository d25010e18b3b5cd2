// One pass over the recordings on our disk, a page at a time: it lists them, asks who else has them, and
// offers whatever has too few copies.
#pragma once

#include <deque>

#include "recording/outbox.h"

namespace tw::recording {

class Sweep {
 public:
  /// Two copies, of the recordings that have a doubted home.
  struct Mending {
    std::set<RelayId> doubted;  ///< If we are among them, every recording.
    std::set<RelayId> gone;     ///< Down for so long that they are not waited for.
  };
  /// One copy of every recording, on a relay that stays.
  struct Leaving {
    std::set<MatchId> copied;  ///< By earlier sweeps.
    std::uint64_t audit = 0;   ///< Seek::audit.
  };
  using Purpose = std::variant<Mending, Leaving>;

  /// In recordings.
  struct Tally {
    std::size_t safe = 0;
    std::size_t owed = 0;      ///< Found short, or not found to be safe. Only another sweep can clear them.
    std::set<MatchId> copied;  ///< Of those.
    std::set<RelayId> silent;
  };

  Sweep(Host& host, Outbox& outbox, Figures& figures, Purpose purpose)
      : host_(host), outbox_(outbox), figures_(figures), purpose_(std::move(purpose)) {}

  void on(const Listed& listed);
  void on(RelayId from, const Holdings& holdings);
  void on(Pulled pulled);
  void advance();

  [[nodiscard]] bool is_done() const;
  [[nodiscard]] const Tally& tally() const { return tally_; }
  /// Since when our own disk has left a question open, or kNever.
  [[nodiscard]] Instant own_disk_asked_at() const { return own_disk_asked_at_; }

 private:
  struct Check {
    MatchId match;
    std::vector<RelayId> keepers;  ///< Those whose copies count, the best first.
    std::map<RelayId, Holdings> heard;
  };
  struct Shortage {
    MatchId match;
    Span span;
    Outbox::Errand errand;
  };

  [[nodiscard]] bool is_leaving() const { return std::holds_alternative<Leaving>(purpose_); }
  /// Nothing if the recording is not this sweep's business.
  [[nodiscard]] std::optional<std::vector<RelayId>> keepers_of(const MatchId& match) const;
  [[nodiscard]] std::vector<RelayId> silent_in(const Check& check) const;
  [[nodiscard]] std::vector<const Holdings*> copies_in(const Check& check) const;
  [[nodiscard]] std::vector<RelayId> takers_in(const Check& check, bool old) const;
  [[nodiscard]] bool are_all_others_full(const Check& check) const;
  void seek(RelayId relay, Question question, const MatchId& match);
  void ask_about_checks();
  bool conclude(const Check& check);
  void ask_own_disk(Task task);

  Host& host_;
  Outbox& outbox_;
  Figures& figures_;
  Purpose purpose_;
  Tally tally_;

  std::optional<std::uint64_t> next_page_ = 0;
  std::map<Question, Check> checks_;
  Instant checks_began_at_;
  std::deque<Shortage> shortages_;
  Question question_ = 0;  ///< To our own disk.
  Instant ask_at_ = kLongAgo;
  Instant own_disk_asked_at_ = kNever;
  TokenBucket copied_bytes_;
};

}  // namespace tw::recording
