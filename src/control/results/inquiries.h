// Finds out what became of a match: asks its homes, then its authority.
#pragma once

#include <functional>
#include <map>

#include "control/results/evidence.h"
#include "control/results/saver.h"

namespace tw::control {

class Inquiries {
 public:
  static constexpr std::size_t kOpenMax = 10'000;
  /// Outlasts a takeover, and a restarted home's catching up if it missed little.
  static constexpr Duration kTimeMax = 3s;
  static constexpr Duration kRepeatPeriod = 200ms;
  static constexpr Duration kRetryAfter = 1s;

  enum class Purpose : std::uint8_t {
    kLookUp,
    kEnd,
    kReadResult,
    kLocate,         ///< The homes' word is enough, so reply::Live has only the whereabouts.
    kReviewSilence,  ///< For the feed of endings, which needs no proof of a loss.
  };

  struct Finding {
    Reply reply;
    ByteView packed{};                       ///< What is saved under the id, if anything.
    std::optional<Whereabouts> lingering{};  ///< As in Tell.
  };

  struct Query {
    Purpose purpose = Purpose::kLookUp;
    MatchId match;
    Instant started_at;
    std::function<void(Finding)> then;
    /// Whether a round of questions may go out now, for a caller that paces them itself.
    std::function<bool(bool waited)> take_turn{};
    /// What seats are sent in place of a Visit. The caller passes their answer to settle().
    std::function<Message(Question)> for_seats{};
  };

  Inquiries(Context& context, const Watch& watch, Detours& detours, Saver& saver)
      : context_(context), watch_(watch), detours_(detours), saver_(saver) {}

  /// For a backend, which is given the reply.
  void start(RequestId id, Purpose purpose, const MatchId& match);
  /// Whether there is room for a backend's request. If not, it has been refused.
  [[nodiscard]] bool admit(RequestId id);
  /// The caller bounds how many it has open.
  void open(Query query);
  void settle(Question question, Reply reply);
  /// Draws on the budget for repeats.
  [[nodiscard]] bool may_repeat() { return repeats_.take(kRepeatRate, context_.now); }

  void on(RelayId from, Tell tell);
  void on(RelayId from, const Vouch& vouch);
  void on(RelayId from, Visited visited);
  void mesh_changed();
  void beat();

  /// But for players, who can ask another relay.
  [[nodiscard]] bool idle() const;
  [[nodiscard]] static reply::Unavailable unreadable();

 private:
  struct Inquiry : Query {
    Instant ask_at{};
    std::optional<Evidence> evidence{};  ///< From when it is posed.
    std::size_t rounds = 0;
    std::optional<std::size_t> pages_awaited{};  ///< Of its result's receipts, once it has looked for them.
    bool seats_asked = false;                    ///< In this round.
    std::optional<Epoch> visited{};              ///< The epoch whose seats were last visited.
    std::optional<Whereabouts> first_seen{};     ///< As the latest authority to answer first gave them.
    std::optional<reply::Live>
        ending{};  ///< An authority's answer to a look-up, if it awaits the homes' word.
  };
  using Open = std::map<Question, Inquiry>;

  /// Under a new number.
  void pose(Inquiry inquiry);
  void ask(Open::iterator entry);
  void visit(Open::iterator entry, const Whereabouts& whereabouts, bool every_seat);
  [[nodiscard]] bool is_slow(const Inquiry& inquiry) const {
    return context_.now >= inquiry.started_at + Detours::kPatience;
  }
  [[nodiscard]] bool take_turn(const Inquiry& inquiry, bool waited);
  void ask_again(Open::iterator entry);
  void repeat_questions();
  [[nodiscard]] static bool is_running(const Inquiry& inquiry, const Evidence::Summary& evidence);
  /// A seat's disk can hold a result whose pages of receipts are nowhere else. So one that nobody has yet
  /// called saved waits for those, which this looks up, and so completes.
  [[nodiscard]] bool awaits_pages(Open::iterator entry, const Evidence::Summary& evidence);
  void judge(Open::iterator entry);
  /// What the homes hold is saved.
  void read(Open::iterator entry, ByteView packed);
  void judge_silence(Open::iterator entry, const Evidence::Summary& evidence);
  void give_up(Open::iterator entry, const Evidence::Summary& evidence);
  void finish(Open::iterator entry, Reply reply, ByteView packed = {});

  Context& context_;
  const Watch& watch_;
  Detours& detours_;
  Saver& saver_;
  StandIns stand_ins_{context_, watch_};
  Open open_;
  TokenBucket repeats_;
};

}  // namespace tw::control
