#include "lab/sim/sweep.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "lab/check/parallel.h"
#include "lab/sim/long_faults.h"

namespace tw::sim {
namespace {

constexpr std::size_t kWorkersMax = 256;
constexpr std::size_t kFailuresListedMax = 200;
/// Of CPU time, for one seed. Ample under a sanitizer.
constexpr time_t kHangSeconds = 120;

/// In memory that the workers share with their parent.
struct Scoreboard {
  struct Worker {
    std::uint64_t seed = 0;
    std::uint64_t runs = 0;
    Tally tally;
  };
  struct Line {
    std::atomic<bool> written;
    std::array<char, 400> text;
  };

  std::atomic<std::uint64_t> taken;
  std::atomic<std::uint64_t> failed;
  std::array<Worker, kWorkersMax> workers;
  std::array<Line, kFailuresListedMax> lines;

  void fail(std::uint64_t seed, std::string_view why) {
    const std::uint64_t index = failed++;
    if (index >= lines.size()) return;
    fmt::format_to_n(lines[index].text.data(), lines[index].text.size() - 1, "seed {}: {}", seed, why);
    lines[index].written = true;
  }
};

[[noreturn]] void work(const Sweep& sweep, Scoreboard& board, Scoreboard::Worker& self,
                       std::ostream& out) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (std::uint64_t i = board.taken++; i < sweep.count; i = board.taken++) {
    if (sweep.stop_at_failure && board.failed > 0) break;
    self.seed = sweep.first_seed + i;
    ++self.runs;
    const itimerval limit{.it_value = {.tv_sec = kHangSeconds}};
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    std::ostream* const trace = sweep.trace ? &(out << std::unitbuf) : nullptr;
    const RunOutcome outcome =
        sweep.long_faults ? run_long_fault(static_cast<LongFault>(self.seed % kLongFaults), self.seed, trace)
                          : run_seed(self.seed, trace, sweep.entries, sweep.joined, sweep.world);
    self.tally += outcome.tally;
    if (!outcome.failures.empty()) board.fail(self.seed, outcome.failures.front());
  }
  _exit(0);
}

std::string cause_of_death(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("the run exited with status {}", WEXITSTATUS(status));
  if (WTERMSIG(status) == SIGVTALRM) return "the run hung";
  return fmt::format("the run crashed: {}", sigdescr_np(WTERMSIG(status)));
}

void summarize(const Sweep& sweep, const Scoreboard& board, std::ostream& out) {
  Tally sum;
  std::uint64_t runs = 0;
  for (const Scoreboard::Worker& worker : board.workers) {
    sum += worker.tally;
    runs += worker.runs;
  }
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto cpu_ms = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000 +
                      (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1000;
  out << fmt::format("{} seeds, {} s of simulated time, {} ms of CPU a seed\n", runs, sum.simulated_ms / 1000,
                     cpu_ms / std::max<std::uint64_t>(runs, 1))
      << fmt::format("{} faults, {} takeovers, {} handoffs; {} faults were held to resuming in a second\n",
                     sum.faults, sum.takeovers, sum.handoffs, sum.lone_faults)
      << fmt::format("{} matches: {} saved, {} lost their majority\n", sum.matches, sum.saved,
                     sum.beyond_saving)
      << fmt::format("checked {} frames, {} inputs, {} times of arrival, {} recordings\n", sum.frames,
                     sum.inputs, sum.arrivals, sum.recordings);
  out << (board.failed == 0
              ? "No promise was broken.\n"
              : fmt::format("{} seeds failed. To follow one: tidewater-lab sim --seed SEED{} --trace\n",
                            board.failed.load(),
                            std::string(sweep.entries ? " --entries" : "") +
                                (sweep.joined ? " --joined" : "") + (sweep.world ? " --world" : "") +
                                (sweep.long_faults ? " --long-faults" : "")));
}

/// Returns false, with the cause in errno, if a worker could not be started.
bool supervise(const Sweep& sweep, Scoreboard& board, std::ostream& out) {
  const std::uint64_t wanted = sweep.trace ? 1 : sweep.workers != 0 ? sweep.workers : check::usable_cores();
  std::vector<pid_t> pids(std::min<std::uint64_t>({wanted, sweep.count, kWorkersMax}));
  const auto start = [&](std::size_t worker) {
    out.flush();
    pids[worker] = fork();
    if (pids[worker] == 0) work(sweep, board, board.workers[worker], out);
    return pids[worker] > 0;
  };
  for (std::size_t worker = 0; worker < pids.size(); ++worker) {
    if (!start(worker)) return false;
  }
  for (std::size_t running = pids.size(), printed = 0; running > 0;) {
    std::this_thread::sleep_for(5ms);
    for (std::size_t worker = 0; worker < pids.size(); ++worker) {
      int status = 0;
      if (pids[worker] == 0 || waitpid(pids[worker], &status, WNOHANG) <= 0) continue;
      pids[worker] = 0;
      running -= status == 0 ? 1 : 0;
      if (status == 0) continue;
      board.fail(board.workers[worker].seed, cause_of_death(status));
      if (!start(worker)) return false;
    }
    for (; printed < board.lines.size() && board.lines[printed].written; ++printed) {
      out << board.lines[printed].text.data() << '\n' << std::flush;
    }
  }
  return true;
}

}  // namespace

int run_sweep(const Sweep& sweep, std::ostream& out) {
  void* memory = mmap(nullptr, sizeof(Scoreboard), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Scoreboard* board = memory == MAP_FAILED ? nullptr : new (memory) Scoreboard{};
  if (board == nullptr || !supervise(sweep, *board, out)) {
    out << "cannot simulate: " << std::generic_category().message(errno) << '\n';
    if (board != nullptr) board->taken = sweep.count;
    return 2;
  }
  summarize(sweep, *board, out);
  const int status = board->failed == 0 ? 0 : 1;
  munmap(memory, sizeof(Scoreboard));
  return status;
}

}  // namespace tw::sim
