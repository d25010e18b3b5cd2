// A game that breaks every rule about pointers, globals and the heap. Its options name a fault at tick 20.
#include <tidewater/game.h>

#include <cmath>
#include <cstring>
#include <ctime>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace {

struct Treasure {
  virtual ~Treasure() = default;
  [[nodiscard]] virtual double worth() const = 0;
};

struct Coins : Treasure {
  explicit Coins(std::size_t count) : pile(count, 3) {}
  [[nodiscard]] double worth() const override { return std::exp(std::sin(static_cast<double>(pile.size()))); }

  std::vector<char> pile;
};

std::string fault;
std::map<std::string, std::unique_ptr<Treasure>> hoard;
std::uint32_t now = 0;
std::uint32_t zero = 0;

const char* init(void* /*state*/, const tw_setup* setup) {
#ifdef READS_THE_CLOCK
  now = std::time(nullptr);
#endif
  return setup->blob.size == 0 ? nullptr : "it takes no setup";
}

std::uint32_t step(void* /*state*/, const tw_tick* tick, tw_game_event* events) {
  if (now == 150) return 0;
  now = tick->number;
  for (std::uint32_t i = 0; i < tick->input_count; ++i) {
    const tw_input& input = tick->inputs[i];
    hoard[std::to_string(input.bytes[0])] = std::make_unique<Coins>(input.size * 40);
  }
  for (std::uint32_t i = 0; i < tick->command_count; ++i)
    hoard.erase(std::to_string(tick->commands[i].bytes[0]));
  if (now == 20 && fault == "greedy") hoard["all"] = std::make_unique<Coins>(8 << 20);
  if (now == 20 && fault == "null") return *reinterpret_cast<volatile std::uint32_t*>(std::uintptr_t{zero});
  events[0] = {.size = 1, .bytes = {static_cast<std::uint8_t>(hoard.size())}};
  return 1;
}

void view(const void* /*state*/, tw_audience /*audience*/, void* out) {
  double worth = 0;
  for (const auto& [name, treasure] : hoard) worth += treasure->worth();
  std::memcpy(out, &worth, sizeof worth);
  if (now == 20 && fault == "view-writes") ++zero;
}

int result(const void* /*state*/, char* outcome, std::uint32_t* size) {
  if (outcome != nullptr) {
    const std::string json = "{\"treasures in the hoard\": " + std::to_string(hoard.size()) + "}";
    *size = static_cast<std::uint32_t>(json.copy(outcome, json.size()));
  }
  return now == 150 ? 1 : 0;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  fault = options;
  static const tw_game game{TW_GAME_ABI,    sizeof(tw_game),   "hoard", 4,    30,   1,
                            sizeof(double), TW_SCOPE_EVERYONE, init,    step, view, result};
  return &game;
}
