// Renaming a site: what the mesh file needs for it, and that nothing shows the id.
#include "relay/site_ids.h"

#include <regex>

#include "protocol/ticket.h"
#include "spec/match_spec.h"
#include "tests/base/dice.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

/// Relays keep their names.
void rename_site(MeshFile& file, const std::string& from, const std::string& to) {
  std::ranges::replace(file.sites, from, to);
  for (RelayEntry& relay : file.relays) {
    if (relay.site == from) relay.site = to;
  }
}

class SiteIds : public Program {
 protected:
  /// No relay is named after Frankfurt, so wherever that word shows it is the site's.
  void SetUp() override {
    Program::SetUp();
    file_.relays[2].name = "third";
    file_.places["frankfurt"] = {50, 9};
    write_mesh_file(file_, path_, IfExists::kReplace);
  }

  void rename_frankfurt() {
    rename_site(file_, "frankfurt", "hesse");
    file_.places = {{"hesse", {50, 9}}};
    write_mesh_file(file_, path_, IfExists::kReplace);
  }

  std::vector<std::string> words_to_join(const std::string& site) {
    std::ofstream(folder_ / "secret") << to_hex(file_.secret);
    return {"relay",
            "--join",
            file_.relays[0].address.to_string(),
            "--site",
            site,
            "--secret-file",
            folder_ / "secret",
            "--address",
            fmt::format("127.0.0.1:{}", ports_.udp(2))};
  }

  void join(const std::string& site, const std::string& name) {
    std::vector<std::string> words = words_to_join(site);
    words.insert(words.begin(), TIDEWATER_PROGRAM);
    words.insert(words.end(), {"--name", name, "--entry"});
    relays_.try_emplace(name, words, folder_ / name);
    ASSERT_TRUE(eventually([&] { return site_of(name) == site; }));
  }

  std::string site_of(const std::string& relay) {
    Json status = client("paris-1").status().body;
    for (const Json& peer : status["peers"]) {
      if (peer["relay"] == relay && peer["up"] == true) return peer["site"];
    }
    return "";
  }
};

TEST_F(SiteIds, ARenamingIsRefusedWithoutItsLineAndThenNeedsOnlyAReload) {
  start_relays();
  const std::string saved = create();
  finish(saved);
  const std::string match = create();
  rename_frankfurt();
  const std::string line = R"(add id = "frankfurt" under name = "hesse")";
  for (const RelayEntry& relay : file_.relays) EXPECT_THAT(reload(relay.name), HasSubstr(line));
  relays_.erase("london-1");
  const Outcome refused = run({"relay", "--name", "london-1"});
  EXPECT_EQ(refused.ending, kFailure);
  EXPECT_THAT(refused.output, HasSubstr(line));

  file_.site_ids["hesse"] = "frankfurt";
  write_mesh_file(file_, path_, IfExists::kReplace);
  start_relays();
  reload_all();
  EXPECT_TRUE(eventually([&] { return look_up(match)["whole"] == true; }));
  EXPECT_THAT(look_up(match)["seats"].dump(), HasSubstr("hesse"));
  EXPECT_TRUE(client("third").get("/v1/matches/" + saved + "/result").ok());
  EXPECT_THAT(contents(file_.relays[2].data / "layout"), Not(HasSubstr("hesse")));
}

TEST_F(SiteIds, AreShownNowhereAndTakenNowhere) {
  start_relays();
  join("frankfurt", "early");
  rename_frankfurt();
  file_.site_ids["hesse"] = "frankfurt";
  reload_all();
  join("hesse", "late");
  EXPECT_EQ(site_of("early"), "hesse");
  EXPECT_THAT(run(words_to_join("frankfurt"), false).output,
              HasSubstr(R"(no site "frankfurt"; its sites are paris, london, hesse)"));

  const auto expect_the_name = [](const std::string& text) {
    EXPECT_THAT(text, HasSubstr("hesse"));
    EXPECT_THAT(text, Not(HasSubstr("frankfurt")));
  };
  const auto ticket_of = [](const Json& holder) {
    return std::get<Ticket>(ticket_from_text(holder.at("ticket").get<std::string>()));
  };
  Json lobby = lobby_near("hesse");
  lobby["sites"] = {"hesse", "paris", "london"};
  lobby["players"].push_back({{"rtt_ms", {{"hesse", 7}}}, {"entries", {"hesse"}}});
  api::Answer created;
  ASSERT_TRUE(eventually([&] { return (created = client("paris-1").create(lobby)).ok(); }));
  expect_the_name(created.body.dump());
  EXPECT_EQ(created.body["seats"][0]["relay"], "third");
  EXPECT_EQ(created.body["worst_rtt_ms"], 7);
  EXPECT_EQ(ticket_of(created.body["players"][0]).relays.front().site, "hesse");
  EXPECT_TRUE(ticket_of(created.body["players"][1]).relays.front().is_entry());
  expect_the_name(look_up(created.body["match"]).dump());
  expect_the_name(ticket_of(client("paris-1").ping_ticket().body).relays.back().site);
  for (const char* const path : {"/v1/status", "/v1/relays/third"})
    expect_the_name(client("paris-1").get(path).body.dump());
  EXPECT_EQ(client("third").status().body["sites"][2]["latitude"], 50);
  expect_the_name(run({"status", "--relay", "third"}).output);
  expect_the_name(contents(folder_ / "late"));

  for (const char* const key : {"/pin", "/sites/0", "/players/1/entries/0"}) {
    Json by_id = lobby;
    by_id[Json::json_pointer(key)] = "frankfurt";
    EXPECT_EQ(client("paris-1").create(by_id).status, 400) << key;
  }
  lobby["players"][0]["rtt_ms"]["frankfurt"] = 1;
  EXPECT_EQ(client("paris-1").create(lobby).body["ignored_sites"], Json{"frankfurt"});
}

TEST_F(SiteIds, AMeshThatRenamedASiteBeforeThereWereIdsStartsUnchanged) {
  start_relays();
  const std::string match = create();
  finish(match);
  relays_.clear();
  for (const RelayEntry& relay : file_.relays) {
    std::ofstream(relay.data / "layout")
        << "layout 2 known whole\n"
           "roster 2\n1 paris-1 paris\n2 london-1 london\n3 third frankfurt\n"
           "roster 2\n1 paris-1 london\n2 london-1 paris\n3 third mainz\nend\n";
  }
  start_relays();
  EXPECT_TRUE(eventually([&] { return client("third").get("/v1/matches/" + match + "/result").ok(); }));
}

/// Knows what each site truly is, but writes no id until a relay asks for one.
class CarelessOperator {
 public:
  explicit CarelessOperator(Dice& dice) : dice_(dice) {
    for (int count = 0; count < 5; ++count) add_site(count < 3, ++relays_made_);
    running_ = written().mesh();
  }

  /// Returns the file that the relays then run.
  const Mesh& edit() {
    dice_.shuffle(places_);
    if (dice_.chance(50)) {
      rename();
    } else {
      rebuild();
    }
    while (const auto objection = objection_to_site_ids(written().mesh(), Roster::of(running_)))
      heed(*objection);
    return running_ = written().mesh();
  }

  [[nodiscard]] const Mesh& running() const { return running_; }
  [[nodiscard]] std::set<int> relays_allowed() const {
    std::set<int> relays;
    for (const Place& place : places_) {
      if (place.is_allowed) relays.insert(place.relays.begin(), place.relays.end());
    }
    return relays;
  }

 private:
  struct Place {
    std::string name;
    bool is_allowed;
    std::vector<int> relays;
    std::optional<std::string> id{};
  };

  /// Up to three at once, which may take each other's names, and those of removed sites.
  void rename() {
    const auto renamed = std::span(places_).first(std::min(places_.size(), 1 + dice_.below(3)));
    for (Place& place : renamed) place.name.clear();
    for (Place& place : renamed) place.name = free_name();
    moved_.clear();
  }

  /// Adds or removes a relay or a site, or moves a relay to another site or a new one.
  void rebuild() {
    const std::size_t edit = dice_.below(6);
    moved_.clear();
    if (edit == 0 || places_.size() < 3) return add_site(false, ++relays_made_);
    if (edit == 1) return places_.back().relays.push_back(++relays_made_);
    dice_.shuffle(places_.back().relays);
    const int relay = places_.back().relays.back();
    places_.back().relays.pop_back();
    if (places_.back().relays.empty()) places_.pop_back();
    if (edit == 2 && places_.size() < 8) add_site(false, relay);
    if (edit > 3) places_.front().relays.push_back(relay);
    moved_ = fmt::format("r{}", relay);
  }

  /// A new site whose name another has had gets an id of its own, as the manual says.
  void add_site(bool is_allowed, int relay) {
    const std::string name = free_name();
    places_.push_back({name, is_allowed, {relay}});
    if (!ids_used_.insert(name).second) places_.back().id = fmt::format("{}-{}", name, ++ids_made_);
  }

  std::string free_name() {
    for (;;) {
      std::string name(1, static_cast<char>('a' + dice_.below(26) / (places_.size() < 8 ? 3 : 1)));
      if (std::ranges::count(places_, name, &Place::name) == 0) return name;
    }
  }

  void heed(const std::string& objection) {
    static const std::regex kAdvice(
        R"re(relay "(\w+)".*add id = "([^"]+)" under name = "(\w+)".*add id = "(\w+)")re");
    std::smatch advice;
    TW_CHECK(std::regex_search(objection, advice, kAdvice));
    std::ranges::find(places_, advice.str(3), &Place::name)->id = advice.str(advice[1] == moved_ ? 4 : 2);
  }

  [[nodiscard]] MeshFile written() const {
    MeshFile file;
    for (const Place& place : places_) {
      file.sites.push_back(place.name);
      if (place.id) file.site_ids[place.name] = *place.id;
      for (const int relay : place.relays)
        file.relays.push_back(
            {.id = static_cast<RelayId>(relay), .name = fmt::format("r{}", relay), .site = place.name});
    }
    return file;
  }

  Dice& dice_;
  std::vector<Place> places_;
  std::set<std::string> ids_used_;
  std::string moved_;
  Mesh running_;
  int relays_made_ = 0;
  int ids_made_ = 0;
};

TEST(RandomEdits, F1121F1123F1240AdmitNoExcludedSiteAndLoseNoAllowedOne) {
  const auto admitted = [](const MatchSpec& spec, const Mesh& mesh) {
    std::set<int> relays;
    for (const Relay& relay : mesh.relays) {
      if (spec.allows(mesh.sites[relay.site].name)) relays.insert(static_cast<int>(relay.id));
    }
    return relays;
  };
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    Dice dice(seed);
    CarelessOperator careless(dice);
    MatchSpec spec;
    for (const Site& site : std::span(careless.running().sites).first(3))
      spec.allowed_sites.push_back(site.name);
    for (int edit = 0; edit < 12; ++edit) {
      const Mesh& mesh = careless.edit();
      ASSERT_EQ(admitted(spec, mesh), careless.relays_allowed()) << "seed " << seed << ", edit " << edit;
    }
  }
}

TEST_F(SiteIds, AreUniqueAndCountInTheFingerprint) {
  rename_frankfurt();
  const std::string without = file_.fingerprint();
  file_.site_ids["hesse"] = "frankfurt";
  EXPECT_NE(file_.fingerprint(), without);
  EXPECT_EQ(parse_mesh_file(to_toml(file_), path_), file_);
  rename_site(file_, "london", "frankfurt");
  EXPECT_THAT([&] { parse_mesh_file(to_toml(file_), path_); },
              ::testing::ThrowsMessage<std::exception>(HasSubstr(R"(the id of site "frankfurt")")));
}

}  // namespace
}  // namespace tw::cli
