// Makes second copies again, after a home has lost its disk or the mesh file has moved the homes.
//
// When a relay comes back, or says that it has lost pieces, every other goes through the recordings that it
// holds and that relay is a home of, asks the homes what they have, and offers whatever fewer than two have.
// While a home is down nothing is copied, since it will probably return with its disk.
//
// A relay that drains may never return. It goes through whatever is in doubt or shared with a relay that is
// away, and leaves only when each piece is on a home that stays.
#pragma once

#include <deque>

#include "recording/outbox.h"

namespace tw::recording {

class Mender {
 public:
  Mender(Host& host, Outbox& outbox, Figures& figures) : host_(host), outbox_(outbox), figures_(figures) {}

  /// The relay may have lost anything.
  void doubt(RelayId relay);
  /// So may we, or the homes have moved.
  void doubt_all() { doubt(host_.self()); }

  /// Before each beat, once the relay drains.
  void hand_over();
  /// Or it has tried for long enough with a disk that does not answer.
  [[nodiscard]] bool has_handed_over() const;

  void on(RelayId from, Lost lost);
  void on(const Listed& listed);
  void on(RelayId from, const Holdings& holdings);
  void on(Pulled pulled);
  void beat();

 private:
  struct Check {
    MatchId match;
    std::map<RelayId, Holdings> heard;
  };
  struct Shortage {
    MatchId match;
    Span span;
  };

  void confess();
  void advance();
  void begin_sweep();
  void ask_about_checks();
  /// The homes whose copies count.
  [[nodiscard]] std::vector<RelayId> keepers_of(const MatchId& match) const;
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] std::vector<RelayId> silent_in(const Check& check) const;
  void conclude(const Check& check);
  void ask_own_disk(Task task);

  Host& host_;
  Outbox& outbox_;
  Figures& figures_;
  std::set<RelayId> doubted_;  ///< For the next sweep.
  Instant sweep_at_ = kNever;

  bool leaving_ = false;
  std::set<RelayId> written_off_;  ///< Since then: relays that were away, draining or silent.
  Instant progressed_at_;

  std::map<RelayId, Question> losses_heard_;

  std::uint64_t losses_told_ = 0;
  Lost confession_;
  int confessions_owed_ = 0;
  Instant confess_at_ = kLongAgo;

  // The sweep in hand goes a page at a time: it lists, checks, then copies.
  std::set<RelayId> sweeping_;
  std::optional<std::uint64_t> next_page_;
  std::map<Question, Check> checks_;
  Instant checks_end_;
  std::deque<Shortage> shortages_;
  Question question_ = 0;  ///< To our own disk.
  Instant ask_at_ = kLongAgo;
  TokenBucket copied_bytes_;
};

}  // namespace tw::recording
