// Runs one thread's games in child processes, and decides which match is to blame when one of them fails.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "game/game_host.h"
#include "game_host/child_process.h"

namespace tw {

/// Slots of one build and group share a child, so that a batch costs one hand-over. Any fault ends that
/// child, and all its slots are lost. The one that was running goes on alone for a while, and only a slot
/// that fails alone is convicted. If a build's shared children keep failing and nobody is convicted, every
/// slot that they lose goes on alone.
class ProcessHost final : public GameHost {
 public:
  /// Running totals.
  struct Counters {
    Duration cpu{};   ///< The children's.
    Duration user{};  ///< The part of that outside the kernel.
    std::uint64_t started = 0;
    std::uint64_t lost = 0;  ///< Children that failed or were killed.
  };

  /// `on_wait` is called every few milliseconds while Slot::await() waits for a slow child, but no longer
  /// than a call can last. A thread that gives one has others to serve, and so its brief patience is
  /// as short. Past `children_max`, no slot gets a process of its own as a mere precaution.
  explicit ProcessHost(std::function<void()> on_wait = {}, std::size_t children_max = ~std::size_t{0});
  ~ProcessHost() override;

  /// The game is from load_build().
  [[nodiscard]] std::unique_ptr<Slot> open(const Game& game, Group group) override;
  void run() override;
  /// The rest are for shared children, spares and suspects.
  [[nodiscard]] double processes_for_seats() const override {
    return 0.75 * static_cast<double>(children_max_);
  }

  [[nodiscard]] const Counters& counters();

 private:
  class Tenant;
  class Core;
  struct Child;
  struct Family;

  Child& start_child(Family& family, spawning::Tenancy tenancy, Group group);
  void place(Tenant& tenant);
  void vacate(Tenant& tenant);
  [[nodiscard]] bool is_ready(Tenant& tenant, Patience patience);
  void await(Tenant& tenant);
  void tell_of_wait(Duration began);
  /// How long one run() may wait for it.
  [[nodiscard]] static Duration share_of(const Child& child);
  /// Lets children of one build run one after another, and waits a while for the last.
  void run_chain(std::span<Child* const> chain, Core& core);
  /// Until it has answered everything or has ended, or else until the deadline.
  void attend(Child& child, Duration deadline, Core& core);
  /// A job that ran alone is also charged for what it did not take of the wait, and for `hand_over`.
  void take_answers(Child& child, Duration waited, Duration hand_over = {});
  void examine(Child& child);
  /// Convicts the slot that was running, if it was alone.
  void blame(Child& child, std::string_view cause = "a call damaged its process");
  /// `culprit` is the slot that was running, if the fault may be its own.
  void lose(Child& child, bool is_games_fault, Tenant* culprit = nullptr, const Reply& conviction = {});
  /// As lose(), for one that still answers.
  void give_up(Child& child, Tenant* culprit = nullptr);
  void evict(Child& child, bool is_games_fault, Tenant* culprit = nullptr, const Reply& conviction = {});
  /// Keeps a child that has no tenants for a moment, in case one of them cannot make its states again.
  void retire(Child& child);
  void dismiss(Child& child);
  void tidy();

  std::function<void()> on_wait_;
  std::size_t children_max_;
  std::size_t children_ = 0;
  std::map<const Spawner*, std::unique_ptr<Family>> families_;
  std::vector<Child*> busy_;
  std::vector<Child*> chain_;
  Duration jobs_took_{};  ///< A running total, as children report it.
  bool has_dismissed_ = false;
  std::uint32_t slots_opened_ = 0;
  Duration now_{};
  Duration told_of_wait_at_{};
  Duration next_return_{};  ///< Of a slot from a process of its own to a shared one.
  Duration next_tidying_{};
  Counters counters_;
};

}  // namespace tw
