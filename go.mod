module tideline

go 1.26
