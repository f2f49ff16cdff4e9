# Settings, defaults and large records under test
