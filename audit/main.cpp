#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "audit/judge/judge.h"
#include "audit/live/run.h"

namespace {

// Runs and judges one seed. Keeps the record of each match with a finding beside the relays' logs.
void audit_one(const audit::Plan& plan, bool keep_all, audit::Report& report) {
  std::cout << fmt::format(
      "seed {}: {} relays on {} sites up to {} ms apart, {} seats, {} thread(s) a relay\n", plan.seed,
      plan.shape.relays(), plan.shape.sites, 2 * plan.shape.trunk_delay_max / std::chrono::milliseconds(1),
      plan.shape.seats, plan.shape.threads);
  const audit::Record record = audit::run(plan, std::cout);
  const size_t known = report.findings.size();
  audit::judge(record, report);

  std::set<std::string> suspects;
  for (const audit::Finding& finding : std::span(report.findings).subspan(known)) {
    std::cout << fmt::format("BROKEN {} (seed {} {}): {}\n", finding.check, plan.seed, finding.match,
                             finding.evidence);
    suspects.insert(finding.match);
  }
  audit::save_faults(record, plan.folder / "faults.json");
  for (const audit::Match& match : record.matches) {
    if (keep_all || suspects.contains(match.reference))
      audit::save(match, plan.folder / (match.reference + ".json"));
  }
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app(
      "Holds real relays to Tidewater's promises. Exits 0 if they held, 1 if not, 2 if it could not run.");
  audit::Plan plan;
  uint32_t seeds = 1;
  std::filesystem::path out;
  std::string io = "sockets";
  uint32_t relays_per_site = 1;
  bool throng = false;
  bool entries = false;
  bool narrow_lines = false;
  uint32_t step_us = 0;
  bool keep_all = false;
  app.option_defaults()->always_capture_default();
  app.add_option("--out", out, "A folder for each seed's mesh, logs and records")->required();
  app.add_option("--seed", plan.seed, "The first seed");
  app.add_option("--seeds", seeds, "How many to run, one after another")->check(CLI::PositiveNumber);
  app.add_option("--matches", plan.matches, "Matches at once")->check(CLI::Range(1, 200));
  app.add_option("--episodes", plan.episodes, "Single or double faults for each seed")
      ->check(CLI::Range(0, 200));
  CLI::Option* const per_site = app.add_option("--relays-per-site", relays_per_site,
                                               "With two, a fault strikes one relay or a whole site")
                                    ->check(CLI::Range(1, 2));
  app.add_option("--io", io, "The relays' back end. xdp needs root")
      ->check(CLI::IsMember({"sockets", "xdp"}));
  app.add_flag("--entries", entries, "Half the matches are played through two entry relays, which fail too")
      ->excludes(per_site);
  app.add_flag("--narrow", narrow_lines, "Relays' lines are also narrowed to less than they send");
  app.add_option("--step-us", step_us,
                 "The CPU time of a game's step. With any, relays are also made to share a core")
      ->check(CLI::Range(0, 1000));
  app.add_option("--program", plan.program, "Another build's tidewater program")->check(CLI::ExistingFile);
  CLI::Option* const older = app.add_option("--upgrade-from", plan.upgrade_from,
                                            "An older tidewater program, to start with and roll from")
                                 ->check(CLI::ExistingFile);
  app.add_flag("--go-back", plan.goes_back, "Then roll back to that program")->needs(older);
  app.add_option("--raise-to", plan.raise_to,
                 "Then raise the mesh file's version to this, after rolling forward again if need be")
      ->needs(older);
  app.add_flag("--throng", throng,
               "Also send each shard 30,000 junk datagrams a second, as many as a busy one gets");
  app.add_flag("--keep-all", keep_all, "Write the record of every match, not only of those with a finding");
  try {
    app.parse(argc, argv);
    audit::Report report;
    for (; seeds > 0; --seeds, ++plan.seed) {
      plan.shape = audit::shape_for(plan.seed);
      plan.shape.xdp = io == "xdp";
      plan.shape.relays_per_site = relays_per_site;
      plan.shape.throng = throng;
      plan.shape.entries = entries ? 2 : 0;
      plan.shape.narrow_lines = narrow_lines;
      plan.shape.step_us = step_us;
      plan.folder = out / fmt::format("seed-{}", plan.seed);
      audit_one(plan, keep_all, report);
    }
    audit::print_totals(report, std::cout);
    return report.findings.empty() ? 0 : 1;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    std::cerr << "tidewater-audit: " << error.what() << '\n';
    return 2;
  }
}
