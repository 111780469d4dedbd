//! The manual page, made from the same text as `--help`.

use std::io;

use clap::Command;
use clap_mangen::Man;

/// One page in roff, with a section for each command.
pub fn render(mut program: Command) -> io::Result<Vec<u8>> {
    program = program.disable_help_subcommand(true);
    program.build();
    let (mut page, whole) = (Vec::new(), Man::new(program.clone()));
    whole.render_title(&mut page)?;
    whole.render_name_section(&mut page)?;
    whole.render_synopsis_section(&mut page)?;
    for command in program.get_subcommands() {
        let (mut section, part) = (Vec::new(), Man::new(command.clone()));
        part.render_description_section(&mut section)?;
        part.render_options_section(&mut section)?;
        let section = String::from_utf8_lossy(&section)
            .replace(".SH DESCRIPTION", &format!(".SH \"swarmcast {}\"", command.get_name()))
            .replace(".SH OPTIONS\n", "");
        page.extend(section.bytes());
        if let Some(examples) = command.get_after_help() {
            let examples = examples.to_string().replace('\\', "\\e").replace('-', "\\-");
            page.extend(format!(".PP\n.nf\n{examples}\n.fi\n").bytes());
        }
    }
    Ok(page)
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_has_every_option_of_every_command() {
        let page = String::from_utf8(super::render(crate::program()).unwrap()).unwrap();
        for command in crate::program().get_subcommands() {
            let heading = format!(".SH \"swarmcast {}\"", command.get_name());
            let section = page.split_once(&heading).unwrap().1.split(".SH").next().unwrap();
            for option in command.get_arguments().filter_map(|it| it.get_long()) {
                assert!(section.contains(&format!("--{option}").replace('-', "\\-")), "{option}");
            }
        }
    }
}
