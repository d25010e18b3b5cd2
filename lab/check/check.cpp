#include "lab/check/check.h"

#include "crypto/keys.h"
#include "game/module.h"
#include "lab/check/parallel.h"
#include "lab/check/rules.h"
#include "lab/history/files.h"

namespace tw::check {
namespace {

constexpr std::size_t kViolationsPrintedMax = 50;

std::shared_ptr<const Game> load_played_game(const std::filesystem::path& dir) {
  const history::GameModule played = history::load_game(dir);
  const LoadedGame loaded = load_game(played.path, played.options);
  if (!loaded.game) throw history::FileError(loaded.error);
  if (loaded.game->version() != played.version) {
    throw history::FileError(played.path + ": it has changed since the trial, so it cannot replay it");
  }
  return loaded.game;
}

void print(const Findings& findings, std::ostream& out) {
  const auto row = [&](std::string_view name, std::uint64_t Counts::*count) {
    out << fmt::format("{:<20}{:>12}{:>12}\n", name, findings.checked.*count, findings.unchecked.*count);
  };
  out << fmt::format("{:<20}{:>12}{:>12}\n", fmt::format("{} matches", findings.matches), "checked",
                     "unchecked");
  row("inputs", &Counts::inputs);
  row("commands", &Counts::commands);
  row("deliveries", &Counts::deliveries);
  row("inherited inputs", &Counts::inherited_inputs);
  row("confirmed ticks", &Counts::confirmed_ticks);
  row("provisional states", &Counts::provisional_states);
  row("trailing frames", &Counts::trailing_frames);
  row("resumptions", &Counts::resumptions);
  row("spectators' states", &Counts::spectator_states);
  row("results", &Counts::results);
  for (std::size_t i = 0; i < std::min(findings.violations.size(), kViolationsPrintedMax); ++i) {
    const Violation& violation = findings.violations[i];
    out << fmt::format("BROKEN {}: match {}: {}\n", name_of(violation.promise), to_string(violation.match),
                       violation.evidence);
  }
  out << (findings.violations.empty() ? "No promise was broken.\n"
                                      : fmt::format("{} violations.\n", findings.violations.size()));
}

}  // namespace

Findings check_match(const history::MatchHistory& history, const Game& game) {
  Notebook notebook(history.match);
  const Facts facts = gather_facts(history, game, notebook);
  const Tick verified = check_confirmed(facts, notebook);
  check_provisional(facts, verified, notebook);
  check_spectators(facts, verified, notebook);
  check_closing(facts, verified, notebook);
  check_window(facts, notebook);
  check_round_trips(facts, notebook);
  check_successions(facts, notebook);
  check_fairness(facts, notebook);
  check_saving(facts, notebook);
  check_resuming(facts, notebook);
  return std::move(notebook.findings);
}

Findings check_trial(const std::filesystem::path& dir) {
  const std::shared_ptr<const Game> game = load_played_game(dir);
  const std::vector<std::filesystem::path> files = history::list_matches(dir);
  std::vector<Findings> of_each(files.size());
  for_each_in_parallel(files.size(), usable_cores(), [&](std::size_t i) {
    of_each[i] = check_match(history::load_match(files[i]), *game);
  });
  Findings all;
  for (const Findings& findings : of_each) all += findings;
  return all;
}

int run_check(const std::filesystem::path& dir, std::ostream& out) {
  try {
    const Findings findings = check_trial(dir);
    if (findings.matches == 0) throw history::FileError(dir.string() + ": its history has no match");
    print(findings, out);
    return findings.violations.empty() ? 0 : 1;
  } catch (const history::FileError& error) {
    out << "cannot check: " << error.what() << '\n';
    return 2;
  }
}

}  // namespace tw::check
