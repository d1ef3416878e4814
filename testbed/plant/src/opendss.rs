//! Carries the Python package in `python/`, which imports OpenDSS models and runs them as a plant's physics,
//! so that one binary is all that a user needs. On first use it is unpacked
//! into a cache, beside a virtual environment with OpenDSSDirect.py.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

const PACKAGE: &str = "poletop_opendss";
const REQUIREMENTS: &str = include_str!("../python/requirements.txt");

macro_rules! modules {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../python/poletop_opendss/", $name, ".py")))),*]
    };
}

const MODULES: &[(&str, &str)] =
    modules!["__init__", "crosscheck", "equipment", "importer", "inverters", "model", "network", "physics", "unloaded"];

/// The folder that holds the package and its virtual environment.
pub struct Cache(PathBuf);

impl Cache {
    /// `POLETOP_CACHE`, or else the user's own.
    pub fn usual() -> Result<Cache> {
        let named = |variable| env::var_os(variable).filter(|path| !path.is_empty()).map(PathBuf::from);
        let own = || Some(named("XDG_CACHE_HOME").or_else(|| Some(named("HOME")?.join(".cache")))?.join("poletop"));
        Cache::at(&named("POLETOP_CACHE").or_else(own).context("set POLETOP_CACHE to a folder for OpenDSS")?)
    }

    pub fn at(folder: &Path) -> Result<Cache> {
        let cache = std::path::absolute(folder)?.join("opendss");
        fs::create_dir_all(&cache)
            .with_context(|| format!("cannot make {}; POLETOP_CACHE moves it", cache.display()))?;
        Ok(Cache(cache))
    }

    /// Takes its options as one argument, in JSON.
    pub fn importer(&self) -> Result<Command> {
        self.module("importer")
    }

    /// Takes its briefing on standard input, in JSON, and then attaches to a gateway's socket.
    pub fn equipment(&self) -> Result<Command> {
        self.module("equipment")
    }

    fn module(&self, name: &str) -> Result<Command> {
        let lock = File::create(self.0.join("lock"))?;
        lock.lock()?;
        let python = match env::var_os("POLETOP_PYTHON") {
            Some(python) => python.into(),
            None => made_once(&self.0, "venv", REQUIREMENTS, install)?.join("bin/python"),
        };
        let sources: String = MODULES.iter().map(|(_, text)| *text).collect();
        let mut command = Command::new(python);
        command.env("PYTHONPATH", made_once(&self.0, "code", &sources, unpack)?);
        command.args(["-m", &format!("{PACKAGE}.{name}")]);
        // Its matrices are tiny, and idle threads of numpy's would spin beside the controllers.
        command.env("OPENBLAS_NUM_THREADS", "1");
        Ok(command)
    }
}

/// A folder named for what it is made from, so that versions of poletop can share a cache.
fn made_once(cache: &Path, kind: &str, recipe: &str, make: fn(&Path) -> Result<()>) -> Result<PathBuf> {
    let folder = cache.join(format!("{kind}-{}", &blake3::hash(recipe.as_bytes()).to_hex()[..12]));
    let finished = folder.join("finished");
    if !finished.exists() {
        make(&folder)?;
        File::create(finished)?;
    }
    Ok(folder)
}

fn install(venv: &Path) -> Result<()> {
    eprintln!("Installing OpenDSSDirect.py into {}. This happens once.", venv.display());
    let help = "cannot install OpenDSSDirect.py: it needs Python 3.10 or later with venv and pip. \
                If some Python has it already, set POLETOP_PYTHON to that";
    succeed(Command::new("python3").args(["-m", "venv", "--clear"]).arg(venv)).context(help)?;
    let pip = ["-m", "pip", "install", "--quiet", "--disable-pip-version-check"];
    succeed(Command::new(venv.join("bin/python")).args(pip).args(REQUIREMENTS.lines())).context(help)
}

fn succeed(command: &mut Command) -> Result<()> {
    let status = command.stdin(Stdio::null()).stdout(std::io::stderr()).status()?;
    ensure!(status.success(), "{} ended with {status}", command.get_program().display());
    Ok(())
}

fn unpack(folder: &Path) -> Result<()> {
    let package = folder.join(PACKAGE);
    fs::create_dir_all(&package)?;
    Ok(MODULES.iter().try_for_each(|(name, text)| fs::write(package.join(format!("{name}.py")), text))?)
}
