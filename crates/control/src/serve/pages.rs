//! The front page, and each match's own.

use std::fmt::Write;

use super::state::State;

const TEMPLATE: &str = include_str!("page.html");
/// What the player's page calls a match that has no title.
const UNTITLED: &str = ">Live broadcast<";
const TO_FRONT_PAGE: &str = "<a href=\"./\" style=\"color:inherit;flex:none\">All matches</a>";
/// Every match's page takes the player from the root, so a browser fetches it only once.
const BASE: &str = "<head><base href=\"/\">";

fn escape(text: &str) -> String {
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('"', "&quot;"), ('\'', "&#39;")];
    entities
        .iter()
        .fold(text.into(), |text: String, (character, entity)| text.replace(*character, entity))
}

fn plain(title: &str, body: &str) -> String {
    let (before, after) = TEMPLATE.split_once("{{body}}").expect("the template has a body");
    [&before.replace("{{title}}", &escape(title)), body, after].concat()
}

/// Lists `matches`, each with its name, its title and whether it has old video, with those on air first.
pub fn front(mut matches: Vec<(State, &str, &str, bool)>) -> String {
    matches.sort();
    let mut items = String::new();
    for &(state, name, title, has_old_video) in &matches {
        let is_replay = state == State::Over && has_old_video;
        let words = if is_replay { "Over: watch the replay" } else { state.in_words() };
        let (class, title) = (state.name(), escape(title));
        let _ = write!(
            items,
            "<li><a href=\"/{name}/\"><bdi>{title}</bdi> <small class=\"{class}\">{words}</small></a></li>"
        );
    }
    match matches.is_empty() {
        true => plain("Matches", "<p>There are no matches just now.</p>"),
        false => plain("Matches", &format!("<ul>{items}</ul>")),
    }
}

pub fn starting() -> String {
    plain("Matches", "<p>The server is starting. Try again in a moment.</p>")
}

/// The `player`'s page, for the match with this `title`.
pub fn playing(player: &str, title: &str) -> String {
    let title = escape(title);
    let footer = format!(
        "<nav style=\"display:flex;justify-content:space-between;gap:1em;padding:.75em\">\
         <bdi aria-hidden=\"true\">{title}</bdi>{TO_FRONT_PAGE}</nav></main>"
    );
    player
        .replacen("<head>", BASE, 1)
        .replace(UNTITLED, &format!(">{title}<"))
        .replacen("</main>", &footer, 1)
}

pub fn over(title: &str) -> String {
    plain(title, &format!("<p>This match is over.</p><p>{TO_FRONT_PAGE}</p>"))
        .replacen("<head>", BASE, 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_front_page_offers_a_replay_only_where_there_is_one() {
        let offers =
            |state, has_old_video| front(vec![(state, "a", "A", has_old_video)]).contains("replay");
        assert!(
            offers(State::Over, true) && !offers(State::Over, false) && !offers(State::Live, true)
        );
    }

    #[test]
    fn a_title_stays_text_on_every_page() {
        let title = "</title><img src=x onerror=\"a('&')\">{{body}}";
        let player = include_str!("../../../../web/index.html");
        for page in
            [front(vec![(State::Live, "a", title, false)]), playing(player, title), over(title)]
        {
            assert!(page.contains(
                "&lt;/title&gt;&lt;img src=x onerror=&quot;a(&#39;&amp;&#39;)&quot;&gt;{{body}}"
            ));
            assert!(!page.contains("<img") && !page.contains(UNTITLED), "{page}");
        }
    }
}
