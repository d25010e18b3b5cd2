// What a burst of creations costs the HTTP side of one relay. In place of the mesh, a stand-in answers
// each after a fixed delay.
//
//   api_burst CREATIONS DELAY_MS SITES
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <latch>
#include <mutex>
#include <thread>

#include "api/client.h"
#include "api/server.h"
#include "game/module.h"
#include "games/skyline_brawl/brawl.h"

namespace tw {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kPlayers = 10;

class SlowMesh {
 public:
  explicit SlowMesh(Duration delay)
      : delay_(delay), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void ask(std::function<void(Reply)> done) {
    const std::scoped_lock lock(mutex_);
    waiting_.emplace_back(Clock::now() + delay_, std::move(done));
    asked_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    const reply::Created created{.tickets =
                                     std::vector(kPlayers, Ticket{.relays = std::vector<TicketRelay>(8)})};
    std::unique_lock lock(mutex_);
    while (asked_.wait(lock, stop, [this] { return !waiting_.empty(); })) {
      const auto [due, done] = std::move(waiting_.front());
      waiting_.pop_front();
      lock.unlock();
      std::this_thread::sleep_until(due);
      done(created);
      lock.lock();
    }
  }

  Duration delay_;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  std::deque<std::pair<Clock::time_point, std::function<void(Reply)>>> waiting_;
  std::jthread thread_;
};

/// Sends the burst, each creation on a new connection, and then holds the connections open for a while.
void send_burst(const MeshFile& file, std::uint16_t port, int creations) {
  api::Json player{{"name", "a player"}};
  for (const std::string& site : file.sites) player["rtt_ms"][site] = 42.5;
  const std::string body = api::to_text({{"players", std::vector(kPlayers, player)}});

  std::vector<std::int64_t> waits_ms(creations);
  std::atomic<int> created = 0;
  std::latch ready(creations);
  std::latch answered(creations);
  std::vector<std::jthread> backends;
  backends.reserve(creations);
  for (std::int64_t& wait_ms : waits_ms) {
    backends.emplace_back([&] {
      api::Client client({.url = fmt::format("http://127.0.0.1:{}", port), .token = file.token});
      ready.arrive_and_wait();
      const Clock::time_point start = Clock::now();
      created += client.post("/v1/matches", body).ok() ? 1 : 0;
      wait_ms = to_ms(Clock::now() - start);
      answered.arrive_and_wait();
    });
  }
  backends.clear();
  std::ranges::sort(waits_ms);
  fmt::print("{} of {} created from {}-byte bodies; wait p50 {} ms, max {} ms\n", created.load(), creations,
             body.size(), waits_ms[waits_ms.size() / 2], waits_ms.back());
}

int run(int creations, Duration delay, int sites) {
  MeshFile file = fresh_mesh_file();
  for (int site = 0; site < sites; ++site) file.sites.push_back(fmt::format("some-city-{}", site));
  std::array<int, 2> channel{};
  if (pipe(channel.data()) != 0) return 1;
  std::uint16_t port = 0;
  if (fork() == 0) {
    close(channel[1]);
    if (read(channel[0], &port, sizeof port) == sizeof port) send_burst(file, port, creations);
    return 0;
  }
  SlowMesh mesh(delay);
  api::Context context{api::Keyring(file), file.mesh(), {adopt_game(brawl::table()).game}};
  context.view = [view = std::make_shared<const MeshView>(std::make_shared<const Mesh>(context.mesh),
                                                          RelayId{1})] { return view; };
  const api::Server server(*Address::parse("127.0.0.1:0"), std::make_shared<api::Context>(context),
                           [&](const Request& /*request*/, auto done) { mesh.ask(std::move(done)); });
  port = server.port();
  if (write(channel[1], &port, sizeof port) != sizeof port) return 1;
  wait(nullptr);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto us = [](const timeval& time) { return time.tv_sec * 1'000'000 + time.tv_usec; };
  fmt::print("server: {} us of CPU a creation, peak {} MiB\n",
             (us(usage.ru_utime) + us(usage.ru_stime)) / creations, usage.ru_maxrss / 1024);
  return 0;
}

}  // namespace
}  // namespace tw

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: api_burst CREATIONS DELAY_MS SITES\n");
    return 2;
  }
  return tw::run(std::stoi(argv[1]), std::chrono::milliseconds(std::stoi(argv[2])), std::stoi(argv[3]));
}
