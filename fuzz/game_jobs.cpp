// A game's process may change any byte of a job's calls or answers, and may die at any time.
#include "fuzz/fuzz.h"
#include "game/executor.h"
#include "match/rollback.h"

namespace tw {
namespace {

constexpr std::uint32_t kStateBytes = 40;
constexpr std::uint32_t kViewBytes = 8;

std::uint32_t count_tick(void* state, const tw_tick* tick, tw_game_event* events) {
  ++static_cast<std::uint8_t*>(state)[tick->number % kStateBytes];
  events[0] = {.size = 1};
  return 1;
}

class LyingHost final : public GameHost {
 public:
  explicit LyingHost(FuzzedDataProvider& input) : input_(input) {}

  std::unique_ptr<Slot> open(const Game& game, Group /*group*/) override {
    return std::make_unique<LyingSlot>(input_, game);
  }
  void run() override {}

 private:
  struct LyingSlot final : Slot {
    LyingSlot(FuzzedDataProvider& source, const Game& game) : input(source), executor(game) {}

    void queue(ByteView given, std::size_t answer_bytes_max, Receiver& asker) override {
      calls.assign(given.begin(), given.end());
      answers.resize(answer_bytes_max);
      receiver = &asker;
    }
    void await() override {
      spoil(calls);
      std::atomic<std::uint32_t> answered;
      const Executor::Result result =
          executor.execute({calls, answers, answered, [] { return Instant{}; }, true, false});
      answers.resize(answered);
      spoil(answers);
      const Fate fate = result == Executor::Result::kDone ? Fate::kDone : Fate::kLost;
      receiver->take({input.ConsumeIntegral<std::uint8_t>() == 1 ? Fate::kConvicted : fate,
                      answers,
                      "",
                      {},
                      input.ConsumeBool()});
    }
    void distrust() override {}

    void spoil(Bytes& bytes) const {
      while (!bytes.empty() && input.ConsumeBool())
        bytes[input.ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1)] =
            input.ConsumeIntegral<std::uint8_t>();
    }

    FuzzedDataProvider& input;
    Executor executor;
    Bytes calls;
    Bytes answers;
    Receiver* receiver = nullptr;
  };

  FuzzedDataProvider& input_;
};

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  const Game game(
      {.state_bytes = kStateBytes,
       .view_bytes = kViewBytes,
       .step = count_tick,
       .view = [](const void* state, tw_audience /*who*/,
                  void* view) { std::memcpy(view, state, kViewBytes); },
       .result = [](const void* /*state*/, char* /*outcome*/, std::uint32_t* /*size*/) { return 0; },
       .public_view = [](const void* /*state*/, void* /*view*/) {}},
      {});
  const Ledger ledger(1, 60);
  LyingHost host(input);
  Rollback rollback({game, host}, Tick{}, Bytes(kStateBytes));
  const auto any_tick = [&] {
    return Tick{input.ConsumeIntegralInRange(rollback.oldest().value, rollback.first_wrong().value - 1)};
  };
  for (Tick head{1}; head < Tick{200} && input.remaining_bytes() > 0; ++head) {
    rollback.change(any_tick() + 1);
    rollback.queue_replay(ledger, head);
    if (!rollback.replay(ledger, head)) TW_CHECK(rollback.has_failed());
    rollback.take_failure();
    for (const tw_game_event& event : rollback.emitted(any_tick()))
      TW_CHECK(event.size <= sizeof event.bytes);
    if (const auto view = rollback.view(any_tick(), 0)) TW_CHECK(view->size() == kViewBytes);
    HostedStates copy = rollback.copy_of(any_tick());
    if (const auto state = copy.state()) TW_CHECK(state->size() == kStateBytes);
    rollback.forget_before(any_tick());
  }
}

}  // namespace tw
