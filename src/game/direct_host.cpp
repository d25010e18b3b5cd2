#include "game/direct_host.h"

#include <utility>

#include "game/executor.h"

namespace tw {

class DirectHost::DirectSlot final : public Slot {
 public:
  DirectSlot(DirectHost& host, const Game& game)
      : executor(game),
        globals(host.make_globals_ != nullptr ? host.make_globals_() : nullptr),
        host_(host) {}
  ~DirectSlot() override {
    std::erase_if(host_.queued_, [this](const Queued& job) { return job.slot == this; });
  }

  void queue(ByteView calls, std::size_t answer_bytes_max, Receiver& receiver) override {
    host_.queued_.push_back({this, &receiver, host_.calls_.size(), calls.size(), answer_bytes_max});
    host_.calls_.insert(host_.calls_.end(), calls.begin(), calls.end());
  }
  void await() override { host_.run(); }
  void distrust() override {}

  Executor executor;
  std::unique_ptr<Executor::Globals> globals;

 private:
  DirectHost& host_;
};

DirectHost& DirectHost::of_this_thread() {
  thread_local DirectHost host;
  return host;
}

std::unique_ptr<GameHost::Slot> DirectHost::open(const Game& game, Group /*group*/) {
  return std::make_unique<DirectSlot>(*this, game);
}

void DirectHost::run() {
  if (queued_.empty()) return;
  Instant start = now_();
  for (const Queued& job : queued_) {
    if (answers_.size() < job.answer_bytes_max) answers_.resize(job.answer_bytes_max);
    std::atomic<std::uint32_t> answered = 0;
    const Executor::Result result =
        job.slot->executor.execute({.calls = ByteView{calls_}.subspan(job.calls_at, job.call_bytes),
                                    .answers = ByteSpan{answers_}.first(job.answer_bytes_max),
                                    .answered = answered,
                                    .now = now_,
                                    .globals = job.slot->globals.get()});
    const std::string cause = result == Executor::Result::kFailed ? Game::last_failure() : std::string();
    const Fate fate = result == Executor::Result::kDone    ? Fate::kDone
                      : result == Executor::Result::kEmpty ? Fate::kLost
                                                           : Fate::kConvicted;
    const Instant end = now_();
    job.receiver->take({fate, ByteView{answers_}.first(fate == Fate::kLost ? 0 : answered.load()), cause,
                        end - std::exchange(start, end), true});
  }
  queued_.clear();
  calls_.clear();
}

}  // namespace tw
