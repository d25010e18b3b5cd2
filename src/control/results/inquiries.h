// Finds out what became of a match, for a backend or for a player: asks its homes, then its authority.
#pragma once

#include <map>
#include <set>

#include "control/results/evidence.h"
#include "control/results/order_pacer.h"
#include "control/results/receipt_pages.h"
#include "control/results/saver.h"

namespace tw::control {

class Inquiries {
 public:
  static constexpr std::size_t kOpenMax = 10'000;
  /// Players get a share of their own, so that a crowd of them cannot lock the backend out.
  static constexpr std::size_t kSeekingMax = 5'000;

  enum class Purpose : std::uint8_t { kLookUp, kEnd, kReadResult, kSeek, kOrder };

  Inquiries(Context& context, const Watch& watch, Detours& detours, Saver& saver)
      : context_(context), watch_(watch), detours_(detours), saver_(saver) {}

  void start(RequestId id, Purpose purpose, const MatchId& match);
  void order(RequestId id, request::Order order);
  /// For the control plane itself, which bounds how many it has open.
  void look_up(const MatchId& match, std::function<void(const Reply&)> then);
  /// Answered to the shard, by order::Sighting.
  void seek(const MatchId& match, PortIndex shard);

  void on(RelayId from, Tell tell);
  void on(RelayId from, const Vouch& vouch);
  void on(RelayId from, Visited visited);
  void on(const report::Obeyed& obeyed);
  void mesh_changed();
  void beat();

  [[nodiscard]] bool idle() const { return open_.size() == seeking_.size(); }

 private:
  struct Inquiry {
    RequestId id = 0;
    Purpose purpose = Purpose::kLookUp;
    MatchId match;
    Instant started_at;
    Instant ask_at;
    std::optional<Evidence> evidence{};  ///< From when it is posed.
    std::size_t rounds = 0;
    bool seats_asked = false;               ///< In this round.
    std::optional<Epoch> visited;           ///< The epoch whose seats were last visited.
    std::optional<Whereabouts> first_seen;  ///< As the latest authority to answer first gave them.
    BackendOrder order;
    OrderPacer::Tab tab{};
    bool sent = false;  ///< The order has left for a seat, so it may be applied whatever we hear.
    /// For an order whose match is saved. `match` is then the id of the page that is being read.
    std::optional<ReceiptSearch> search{};
    std::function<void(const Reply&)> then;  ///< In place of a reply to the host.
  };
  using Open = std::map<Question, Inquiry>;

  void admit(Inquiry inquiry);
  void tell_seekers(const order::Sighting& sighting);
  void open(Inquiry inquiry);
  /// Under a new number.
  void pose(Inquiry inquiry);
  void ask(Open::iterator entry);
  void visit(Open::iterator entry, const Whereabouts& whereabouts, bool every_seat);
  [[nodiscard]] bool is_slow(const Inquiry& inquiry) const {
    return context_.now >= inquiry.started_at + Detours::kPatience;
  }
  [[nodiscard]] bool may_ask_again(const Inquiry& inquiry);
  void ask_again(Open::iterator entry);
  void give_orders_their_turns();
  [[nodiscard]] static bool is_running(const Inquiry& inquiry, const Evidence::Summary& evidence);
  void judge(Open::iterator entry);
  /// What the homes hold is saved.
  void read(Open::iterator entry, ByteView packed);
  void judge_silence(Open::iterator entry, const Evidence::Summary& evidence);
  void give_up(Open::iterator entry, const Evidence::Summary& evidence);
  void finish(Open::iterator entry, Reply reply);
  void close(Open::iterator entry);

  Context& context_;
  const Watch& watch_;
  Detours& detours_;
  Saver& saver_;
  StandIns stand_ins_{context_, watch_};
  Open open_;
  std::map<MatchId, std::set<PortIndex>> seeking_;  ///< The shards that asked.
  std::map<MatchId, Instant> sought_at_;  ///< When a shard last asked for each match, if that was lately.
  Instant swept_at_ = kLongAgo;
  TokenBucket repeats_;  ///< Of all but orders.
  OrderPacer pacer_;
};

}  // namespace tw::control
