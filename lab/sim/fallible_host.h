// A game host that fails as child processes do.
#pragma once

#include "game/calls.h"
#include "game/direct_host.h"

namespace tw::sim {

/// What has befallen the processes in which one machine runs its games.
struct GameProcesses {
  int deaths = 0;             ///< Each loses every state.
  bool are_slow = false;      ///< Meanwhile a job has its reply only if somebody waits for it.
  bool cannot_start = false;  ///< Meanwhile every job is lost.
  bool are_starting = false;  ///< Meanwhile no job runs, and one that somebody waits for is lost.
  bool may_hang = false;      ///< Meanwhile a thread waits only for what it cannot come back for.
  Duration hand_over{};       ///< What a batch takes, beside its jobs.
  double for_seats = std::numeric_limits<double>::max();  ///< As of the relay's next start.
  int waits = 0;                                          ///< How often a thread has waited for a job.
  std::function<void()> on_conviction = [] {};
};

class FallibleHost final : public GameHost {
 public:
  FallibleHost(GameProcesses& processes, std::function<Instant()> now,
               DirectHost::MakeGlobals make_globals = nullptr)
      : processes_(processes), direct_(std::move(now), make_globals) {}

  std::unique_ptr<Slot> open(const Game& game, Group /*group*/) override {
    return std::make_unique<FallibleSlot>(*this, game);
  }

  void run() override {
    if (!waiting_.empty()) handing_over_ += processes_.hand_over;
    while (!processes_.are_slow && !processes_.are_starting && !waiting_.empty()) waiting_.front()->start();
    direct_.run();
  }

  [[nodiscard]] double processes_for_seats() const override { return processes_.for_seats; }
  [[nodiscard]] Duration take_hand_over_time() { return std::exchange(handing_over_, {}); }

 private:
  class FallibleSlot final : public Slot, Receiver {
   public:
    FallibleSlot(FallibleHost& host, const Game& game) : host_(host), game_(game) {}
    ~FallibleSlot() override { std::erase(host_.waiting_, this); }

    void queue(ByteView calls, std::size_t answer_bytes_max, Receiver& receiver) override {
      calls_.assign(calls.begin(), calls.end());
      answer_bytes_max_ = answer_bytes_max;
      receiver_ = &receiver;
      host_.waiting_.push_back(this);
    }

    bool may_hang() const override { return host_.processes_.may_hang || host_.processes_.are_starting; }
    bool is_ready(Patience /*patience*/) override { return !host_.processes_.are_starting; }

    void await() override {
      ++host_.processes_.waits;
      start();
      host_.run();
    }

    void distrust() override {}

    std::uint64_t memory() override {
      is_memory_known_ = true;
      replace_if_dead();
      return memory_;
    }

    void rehearse(ByteView calls) override {
      ++rehearsals_;
      inner_->queue(calls, answer::kOverheadBytes, *this);
    }

    void start() {
      if (std::erase(host_.waiting_, this) == 0) return;
      const GameProcesses& processes = host_.processes_;
      if (processes.cannot_start || processes.are_starting) return receiver_->take({Fate::kLost});
      if (replace_if_dead() && is_memory_known_) return receiver_->take({Fate::kLost});
      inner_->queue(calls_, answer_bytes_max_, *this);
    }

   private:
    void take(const Reply& given) override {
      if (rehearsals_ > 0) return void(--rehearsals_);
      if (given.fate == Fate::kConvicted) host_.processes_.on_conviction();
      Reply reply = given;
      reply.memory = is_memory_known_ ? memory_ : 0;
      receiver_->take(reply);
    }

    bool replace_if_dead() {
      if (std::exchange(deaths_, host_.processes_.deaths) == host_.processes_.deaths && inner_) return false;
      inner_ = host_.direct_.open(game_, kOffBeat);
      memory_ = ++host_.memories_;
      rehearsals_ = 0;
      return true;
    }

    FallibleHost& host_;
    const Game& game_;
    std::unique_ptr<Slot> inner_;
    int deaths_ = 0;  ///< When that was opened.
    std::uint64_t memory_ = 0;
    bool is_memory_known_ = false;
    int rehearsals_ = 0;
    Bytes calls_;
    std::size_t answer_bytes_max_ = 0;
    Receiver* receiver_ = nullptr;
  };

  GameProcesses& processes_;
  DirectHost direct_;
  Duration handing_over_{};
  std::uint64_t memories_ = 0;
  std::vector<FallibleSlot*> waiting_;
};

}  // namespace tw::sim
