#include <fmt/format.h>

#include <csignal>

#include "lab/mesh/rig.h"
#include "lab/trial/trial.h"
#include "net/clock.h"

namespace tw::lab {

sigset_t block_stop_signals() {
  sigset_t stops;
  sigemptyset(&stops);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&stops, signal);
  pthread_sigmask(SIG_BLOCK, &stops, nullptr);
  return stops;
}

void run_mesh(const Scenario& scenario, const TrialOptions& options) {
  const sigset_t stops = block_stop_signals();
  Rig rig(scenario, options.venue, options.out);
  std::ostream& log = *options.log;
  for (const RelayEntry& relay : rig.mesh.file().relays)
    log << fmt::format("{:<20} {}\n", relay.name, relay.api_url());
  log << fmt::format("The mesh is ready, and its token is in {}. Ctrl-C stops it.\n",
                     (options.out / "token").string())
      << std::flush;

  constexpr timespec kPeriod = net::to_timespec(100ms);
  while (sigtimedwait(&stops, nullptr, &kPeriod) < 0) {
    for (const std::string& ending : rig.mesh.tend()) log << ending << '\n' << std::flush;
    rig.mail.statuses.take();
    rig.mail.activity.take();
  }
  std::filesystem::remove(options.out / "relays.json");
}

}  // namespace tw::lab
