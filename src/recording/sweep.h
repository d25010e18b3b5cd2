// One pass over the recordings on our disk, a page at a time: it lists them, asks who else has them, and
// offers whatever has too few copies.
#pragma once

#include <deque>
#include <functional>

#include "recording/outbox.h"

namespace tw::recording {

class Sweep {
 public:
  /// Before another, if one got no further.
  static constexpr Duration kRetryPause = 1min;

  /// Two copies, of the recordings that have a doubted home.
  struct Mending {
    std::set<RelayId> doubted;  ///< If we are among them, every recording.
    std::set<RelayId> gone;     ///< Down for so long that they are not waited for.
  };
  /// Two copies that outlast ours, of so many of our oldest.
  struct Evicting {
    std::uint16_t count = 0;
  };
  /// One verified copy of every recording, on a relay that stays and will keep it.
  struct Leaving {
    std::set<MatchId> copied;  ///< By earlier sweeps.
    std::uint64_t audit = 0;   ///< Seek::audit.
  };
  using Purpose = std::variant<Mending, Evicting, Leaving>;

  /// Another relay's copy, for whose sake we may leave ours behind.
  struct Counted {
    RelayId keeper{};
    MatchId match;
    Attrition attrition;
    /// Holdings::written. None if we would let the recording go, were that copy evicted.
    std::optional<std::int64_t> written;
  };

  struct Tally {
    std::size_t safe = 0;
    std::set<MatchId> owed;     ///< Found short, or not found to be safe. Only another sweep can clear them.
    std::set<MatchId> copied;   ///< Of those.
    std::size_t unwanted = 0;   ///< Of those too: no wait would bring room for them.
    bool met_silence = false;   ///< A relay that is up said nothing of one of those.
    std::set<RelayId> awaited;  ///< Homes that are down, and hold up the mending of some recording.
    std::vector<Counted> counted;

    [[nodiscard]] bool has_work_left() const { return met_silence || !copied.empty(); }
  };

  Sweep(Host& host, Outbox& outbox, Figures& figures, Purpose purpose)
      : host_(host), outbox_(outbox), figures_(figures), purpose_(std::move(purpose)) {}

  /// Before it begins.
  void limit_to(const std::set<MatchId>& matches);

  void on(const Listed& listed);
  void on(RelayId from, const Holdings& holdings);
  void on(const Pulled& pulled);
  void advance();

  [[nodiscard]] bool is_done() const;
  [[nodiscard]] const Tally& tally() const { return tally_; }

 private:
  struct Check {
    MatchId match;
    std::vector<RelayId> keepers;  ///< Those whose copies may count, the best first.
    std::map<RelayId, Holdings> heard;
  };
  struct Shortage {
    MatchId match;
    Span span;
    Outbox::Errand errand;
  };
  using Test = std::function<bool(const Holdings& theirs)>;

  [[nodiscard]] bool is_leaving() const { return std::holds_alternative<Leaving>(purpose_); }
  [[nodiscard]] const Holdings& ours_in(const Check& check) const { return check.heard.at(host_.self()); }
  [[nodiscard]] std::size_t copies_wanted(const Check& check) const;
  /// Nothing if the recording is not this sweep's business.
  std::optional<std::vector<RelayId>> keepers_of(const MatchId& match);
  [[nodiscard]] std::vector<RelayId> silent_in(const Check& check) const;
  [[nodiscard]] bool awaits_answers(const Check& check) const;
  /// The keepers that have answered, and pass the test.
  [[nodiscard]] std::vector<RelayId> those_in(const Check& check, const Test& test) const;
  [[nodiscard]] std::vector<Span> short_in(const Check& check, const Test& counts, std::size_t wanted) const;
  [[nodiscard]] std::vector<RelayId> takers_in(const Check& check, const Test& takes) const;
  /// For a while, an answer whose ages lack its relay's downtime is asked for again.
  bool awaits_date(RelayId from, const Holdings& holdings);
  [[nodiscard]] bool misses_a_relay(const Check& check) const;
  /// Its answer in this check, or else what it last said of its room. Null if it has said nothing.
  [[nodiscard]] const Holdings* word_of(RelayId relay, const Check& check) const;
  [[nodiscard]] bool may_room_come(const Check& check) const;
  [[nodiscard]] bool has_had_its_turn(const Check& check) const;
  void begin_checks();
  void compare_ages(const Check& check);
  void seek(RelayId relay, Question question, const MatchId& match);
  void ask_about_checks();
  /// Those that were added after the first so many.
  void ask_new_keepers(const Check& check, std::size_t asked);
  void ask_beyond_the_homes(Check& check);
  void ask_own_disk(Task task);

  /// Each of these returns whether the check is done with.
  bool conclude(Check& check);
  bool conclude_staying(Check& check, const Test& counts, const Test& takes);
  bool conclude_leaving(Check& check);
  bool find_safe(const Check& check, const Test& counts);
  bool copy(const Check& check, const Test& counts, const Test& takes);
  void owe(const Check& check);

  Host& host_;
  Outbox& outbox_;
  Figures& figures_;
  Purpose purpose_;
  Tally tally_;

  std::optional<std::uint64_t> next_page_ = 0;
  std::deque<MatchId> listed_;
  std::map<Question, Check> checks_;
  Instant checks_began_at_;
  std::set<RelayId> overdue_;               ///< We make do without them, until they answer again.
  std::map<RelayId, Holdings> last_heard_;  ///< Only what it says of their room.
  std::map<RelayId, Instant> undated_since_;
  std::deque<Shortage> shortages_;
  Question question_ = 0;  ///< To our own disk.
  Instant ask_at_ = kLongAgo;
  TokenBucket copied_bytes_;
};

}  // namespace tw::recording
