#include "lab/trial/archive.h"

#include "crypto/keys.h"
#include "lab/history/files.h"
#include "lab/mesh/carrier.h"

namespace tw::lab {
namespace {

constexpr int kNiceness = 19;

}  // namespace

Archive::Archive(const Circumstances& circumstances, std::filesystem::path dir)
    : around_(circumstances), dir_(std::move(dir)), pool_(2, kNiceness) {}

void Archive::file(MatchRecord record) {
  pool_.add([this, around = around_, match = std::make_shared<MatchRecord>(std::move(record))] {
    const Story story(*match, around);
    Figures figures = measure_match(*match, story, around);
    history::MatchHistory history{match->match, match->setup, {}, match->answers, story.troubles()};
    for (Session& session : match->sessions) {
      if (story.trunks_queued()) session.diary.write(session.started, history::Untimed{});
      history.diaries.push_back(std::move(session.diary));
    }
    history.spectators = std::move(match->spectators);
    history.successions = story.successions();
    history.setbacks = story.setbacks();
    history::save_match(dir_, history);
    return [this, figures = std::move(figures)] { figures_ += figures; };
  });
}

void Archive::amend(const MatchId& match, std::vector<history::ResultAnswer> answers) {
  pool_.add([this, match, answers = std::move(answers)] {
    history::MatchHistory history = history::load_match(dir_ / "history" / (to_string(match) + ".match"));
    history.answers.insert(history.answers.end(), answers.begin(), answers.end());
    history::save_match(dir_, history);
    return [] {};
  });
}

void Archive::hasten() {
  pool_.set_threads_max(core_count());
}

}  // namespace tw::lab
