//! The bodies and names that the API of `swarmcast serve` is sent, and the file that it keeps.

use swarmcast_control::internals::{
    Author, Catalogue, Settings, Stage, Target, advance, over_page, put,
};

/// The first line is tried as `streams.json`. Each other is a request to one of two servers: a byte
/// that says which and what, a name, a space and a body.
///
/// Whatever is accepted can be read back from the file, has a folder of a plain name, and adds no
/// markup to a page. The two servers agree once they have met.
pub fn api(input: &[u8]) {
    let mut lines = input.split(|&byte| byte == b'\n').take(64);
    let stored: Option<Catalogue> = lines.next().and_then(|it| serde_json::from_slice(it).ok());
    let is_ours = stored.is_none();
    let mut servers = [stored.unwrap_or_default(), Catalogue::default()];
    for (&deed, request) in lines.filter_map(<[u8]>::split_first) {
        let mut words = request.splitn(2, |&byte| byte == b' ');
        let name = String::from_utf8_lossy(words.next().unwrap_or_default());
        let (side, body) = (usize::from(deed & 1), words.next().unwrap_or_default());
        let mut draft = servers[side].clone();
        let target = Target::new(&name, &draft);
        let is_accepted = match deed >> 1 & 7 {
            kind @ 0..4 => Settings::parse(body).is_ok_and(|settings| {
                let author = Author { side, unix_ms: (deed >> 4).into(), is_alone: kind == 3 };
                put(&mut draft, &target, settings, author).is_ok()
            }),
            4 => advance(&mut draft, &target, Stage::Over).is_ok(),
            5 => advance(&mut draft, &target, Stage::Removed).is_ok(),
            6 => advance(&mut draft, &target, Stage::Deleted).is_ok(),
            _ => draft.merge(servers[1 - side].clone()).is_ok(),
        };
        if is_accepted {
            servers[side] = draft;
        }
    }
    servers.iter().for_each(check);
    let [one, other] = [0, 1].map(|side| {
        let mut both = servers[side].clone();
        both.merge(servers[1 - side].clone()).ok().map(|()| both)
    });
    assert!(!is_ours || (one.is_some() && one == other), "the servers cannot agree");
}

fn check(catalogue: &Catalogue) {
    let again: Catalogue = serde_json::from_slice(&catalogue.to_json()).expect("it can be read");
    assert!(again == *catalogue);
    let markup = |page: String| page.matches(['<', '>', '"']).count();
    for (id, record) in &catalogue.streams {
        let folder = id.to_string();
        assert!(folder.starts_with(char::is_alphanumeric) && !folder.contains(['/', '\\', '\0']));
        let title = record.settings.title.as_deref().unwrap_or(record.name(id));
        assert_eq!(markup(over_page(title)), markup(over_page("")));
    }
}
